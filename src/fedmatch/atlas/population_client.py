"""Requests a dataset's populations, which its site encrypts to a key that only this process has."""

import time
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedmatch.atlas.servers import AtlasServers
from fedmatch.errors import InputError, PolicyError, UnavailableError
from fedmatch.pki.encryption import decrypt_message, sign_recipient_key
from fedmatch.pki.identity import Identity
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import PopulationRequest
from fedmatch.protocol.records import Signed
from fedmatch.protocol.releases import ReleaseContent

_RETRY_SECONDS = 0.2


def request_populations(directory: Path, servers: AtlasServers, site: str, signed_request: Signed) -> ReleaseContent:
    """Raise `PolicyError` if the site refuses, and `UnavailableError` if it cannot answer now."""
    digest, key = (
        msgspec.msgpack.decode(signed_request.body, type=PopulationRequest).digest,
        X25519PrivateKey.generate(),
    )
    request = messages.ComputePopulations(signed_request, sign_recipient_key(directory, key, digest))
    while True:
        match servers.relay_request(site, request):
            case messages.Populations(ciphertext, signature):
                plaintext = decrypt_message(directory, ciphertext, signature, key, Identity(site, "site"), digest)
                return msgspec.msgpack.decode(plaintext, type=ReleaseContent)
            case messages.Rejected(kind, reason) if kind != "busy":
                error_type = {"refused": PolicyError, "failed": InputError}.get(kind, UnavailableError)
                raise error_type(f"site {site}: {reason}")
        time.sleep(_RETRY_SECONDS)
