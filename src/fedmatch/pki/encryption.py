"""Encrypts and authenticates a message between two nodes that reach each other only through a server.

The recipient signs a fresh X25519 key for one `context`. The sender encrypts to it with HPKE (RFC 9180, base mode) and
signs the ciphertext. Certificates only sign, so renewing one affects nothing, and a stolen one decrypts nothing.
"""

import hashlib
from pathlib import Path
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from fedmatch.pki.credentials import load_credentials
from fedmatch.pki.identity import Identity
from fedmatch.pki.signatures import SignatureError, SignatureVerifier, sign_message
from fedmatch.protocol.records import Signed

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


class _RecipientKey(msgspec.Struct, frozen=True, tag="recipient key"):
    context: str
    public_key: bytes


class _Ciphertext(msgspec.Struct, frozen=True, tag="ciphertext"):
    context: str
    public_key: bytes
    digest: bytes


_Statement = TypeVar("_Statement", _RecipientKey, _Ciphertext)


class StaleKeyError(SignatureError):
    """The message is authentic, but was encrypted to another key than the recipient's current one."""


def _sign_statement(directory: Path, statement: msgspec.Struct) -> Signed:
    body = msgspec.msgpack.encode(statement)
    return Signed(body, *sign_message(directory, body))


def _verify_statement(
    directory: Path, signed: Signed, statement_type: type[_Statement], signer: Identity, context: str
) -> _Statement:
    if SignatureVerifier(directory).verify(signed.body, signed.certificate, signed.signature) != signer:
        raise SignatureError(f"the key or ciphertext was not signed by {signer}")
    try:
        statement = msgspec.msgpack.decode(signed.body, type=statement_type)
    except msgspec.DecodeError as error:
        raise SignatureError(f"{signer} signed another kind of statement") from error
    if statement.context != context:
        raise SignatureError(f"{signer} signed the key or ciphertext for another request")
    return statement


def _encode_info(context: str, sender: Identity, recipient: Identity) -> bytes:
    """Bind the ciphertext to its sender, so that no other node can claim it by replacing the signature."""
    return msgspec.msgpack.encode(("fedmatch encryption v1", context, sender, recipient))


def sign_recipient_key(directory: Path, private_key: X25519PrivateKey, context: str) -> Signed:
    """Return the public part of `private_key`, signed for `context` by the node in `directory`."""
    return _sign_statement(directory, _RecipientKey(context, private_key.public_key().public_bytes_raw()))


def verify_recipient_key(directory: Path, signed_key: Signed, recipient: Identity, context: str) -> bytes:
    """Return the public key; raise `SignatureError` unless `recipient` has signed it with a current certificate."""
    return _verify_statement(directory, signed_key, _RecipientKey, recipient, context).public_key


def encrypt_message(
    directory: Path, plaintext: bytes, signed_key: Signed, recipient: Identity, context: str
) -> tuple[bytes, Signed]:
    """Return the ciphertext for `recipient`, and its signature by the node in `directory`."""
    public_key = verify_recipient_key(directory, signed_key, recipient, context)
    info = _encode_info(context, load_credentials(directory).identity, recipient)
    ciphertext = _SUITE.encrypt(plaintext, X25519PublicKey.from_public_bytes(public_key), info=info)
    return ciphertext, _sign_statement(directory, _Ciphertext(context, public_key, hashlib.sha256(ciphertext).digest()))


def decrypt_message(
    directory: Path,
    ciphertext: bytes,
    signature: Signed,
    private_key: X25519PrivateKey | None,
    sender: Identity,
    context: str,
) -> bytes:
    """Return the plaintext; raise `SignatureError` unless `sender` encrypted it to `private_key` for `context`."""
    statement = _verify_statement(directory, signature, _Ciphertext, sender, context)
    if statement.digest != hashlib.sha256(ciphertext).digest():
        raise SignatureError(f"the ciphertext differs from the one that {sender} signed")
    if private_key is None or statement.public_key != private_key.public_key().public_bytes_raw():
        raise StaleKeyError("the message was encrypted to a key that this node no longer has")
    try:
        return _SUITE.decrypt(
            ciphertext, private_key, info=_encode_info(context, sender, load_credentials(directory).identity)
        )
    except InvalidTag as error:
        raise SignatureError(f"the ciphertext was not encrypted by {sender} for this request") from error
