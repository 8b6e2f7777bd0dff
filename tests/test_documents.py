"""Checks the relative links of all Markdown files, and the index of the manual."""

import re
from functools import cache
from pathlib import Path
from urllib.parse import unquote

ROOT = Path(__file__).parents[1]
_CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
_CODE_SPAN = re.compile(r"`[^`\n]*`")
_LINK = re.compile(r"\[([^\]]*)\]\(([^)\s]+)\)")


def read_prose(path):
    return _CODE_BLOCK.sub("", path.read_text())


@cache
def list_anchors(path):
    """Return the anchors that GitHub gives to the headings of `path`; a repeated one gets the suffix -1, -2, ..."""
    names = [
        re.sub(r"[^\w\- ]", "", _LINK.sub(r"\1", heading).strip().lower()).replace(" ", "-")
        for heading in re.findall(r"^#+ (.*)$", read_prose(path), re.MULTILINE)
    ]
    return {f"{name}-{count}" if (count := names[:index].count(name)) else name for index, name in enumerate(names)}


def list_relative_links(path):
    return [link for _, link in _LINK.findall(_CODE_SPAN.sub("", read_prose(path))) if not re.match(r"\w+:", link)]


def find_broken_links(path):
    broken_links = []
    for link in list_relative_links(path):
        name, _, anchor = unquote(link).partition("#")
        target = path.parent / name if name else path
        if not target.exists() or (anchor and target.suffix == ".md" and anchor not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_missing_files_and_headings_are_reported(tmp_path):
    (tmp_path / "target.md").write_text("# A `site`'s log\n## Limits\n## Limits\n```sh\n# comment\n```\n")
    valid_links = ["target.md#a-sites-log", "target.md#limits-1", "#top", "https://example.org/absent.md"]
    broken_links = ["absent.md", "target.md#comment", "target.md#limits-2", "#limits"]
    path = tmp_path / "page.md"
    path.write_text("# Top\n`a[0](b)`\n" + "\n".join(f"[two\nlines]({link})" for link in valid_links + broken_links))
    assert find_broken_links(path) == broken_links


def test_relative_links_name_existing_files_and_headings():
    paths = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")]
    assert ROOT / "README.md" in paths
    broken_links = [f"{path.relative_to(ROOT)}: {link}" for path in paths for link in find_broken_links(path)]
    assert not broken_links, "\n".join(broken_links)


def test_index_links_every_page():
    index_path = ROOT / "docs" / "README.md"
    assert {path.name for path in index_path.parent.glob("*.md")} <= {index_path.name, *list_relative_links(index_path)}
