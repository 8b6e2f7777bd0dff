"""A receiver's key decrypts one delivery, and a release has to fit one message."""

from fedmatch.protocol import messages


def compute_release(sites):
    reply = request = sites.request_key("labels", "label")
    while isinstance(reply, messages.ComputeRelease | messages.ReleasePending):
        reply = sites.call(sites.rna.releases.handle_message(request, "server-1"))
    return reply


def test_stale_ciphertext_does_not_consume_the_next_key(sites):
    def receive_release(release):
        return sites.call(sites.protein.releases.handle_message(release, "server-1"))

    first, stale = compute_release(sites), compute_release(sites)
    assert receive_release(first) == messages.ReleaseStored()
    second = compute_release(sites)
    assert receive_release(stale).kind == "busy"
    assert receive_release(second) == messages.ReleaseStored()
    assert receive_release(second).kind == "busy"


def test_oversized_release_fails_at_its_sender(sites, monkeypatch):
    monkeypatch.setattr(messages, "MAX_ARRAY_BYTES", 10)
    rejection = compute_release(sites)
    assert (rejection.kind, "name fewer genes" in rejection.reason) == ("failed", True)
