"""A real browser. It may request only pages that the tests serve on loopback."""

import os
import shutil
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright

BROWSER_NAMES = ("chromium", "chromium-browser", "google-chrome")
BROWSER_ARGUMENTS = [
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--no-first-run",
]
TIMEOUT_MILLISECONDS = 120_000


# Playwright runs an event loop in this thread, which would break `asyncio.run` in other modules at session scope.
@pytest.fixture(scope="module")
def browser():
    executable_path = next(filter(None, map(shutil.which, BROWSER_NAMES)), None)
    if executable_path is None:
        report = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        report(f"none of {', '.join(BROWSER_NAMES)} is on PATH")
    expect.set_options(timeout=TIMEOUT_MILLISECONDS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable_path, args=BROWSER_ARGUMENTS)


@pytest.fixture
def page(browser):
    """Yield a page, and fail on a script error, a policy violation or a request to another host."""
    problems = []

    def block_request(route):
        problems.append(route.request.url)
        route.abort()

    def record_violation(message):
        if "Content Security Policy" in message.text:
            problems.append(message.text)

    with browser.new_context() as context:
        context.set_default_timeout(TIMEOUT_MILLISECONDS)
        context.route(lambda url: urlsplit(url).hostname != "127.0.0.1", block_request)
        context.on("weberror", lambda error: problems.append(error.error))
        context.on("console", record_violation)
        yield context.new_page()
    assert not problems


@pytest.fixture
def open_report(page, tmp_path):
    """Return a function that shows a report in `page` and checks that it is self-contained."""
    server = ThreadingHTTPServer(("127.0.0.1", 0), partial(SimpleHTTPRequestHandler, directory=tmp_path))
    threading.Thread(target=server.serve_forever, args=(0.01,)).start()
    url, requested_urls = f"http://127.0.0.1:{server.server_port}/served.html", set()
    page.on("request", lambda request: requested_urls.add(request.url))

    def open_html(html):
        (tmp_path / "served.html").write_text(html, encoding="utf-8")
        page.goto(url)
        assert requested_urls == {url}
        assert page.evaluate("[...document.images].every(image => image.naturalWidth > 0)")
        assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
        return page

    yield open_html
    server.shutdown()
    server.server_close()
