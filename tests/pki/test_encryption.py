import hashlib

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fedmatch.pki import encryption
from fedmatch.pki.authority import create_authority, install_crl, issue_node, revoke_node
from fedmatch.pki.encryption import StaleKeyError, decrypt_message, encrypt_message, sign_recipient_key
from fedmatch.pki.identity import CRL_FILE, KEY_FILE, Identity
from fedmatch.pki.signatures import SignatureError

SENDER, RECIPIENT, SERVER = Identity("south", "site"), Identity("north", "site"), Identity("hub", "server")
PLAINTEXT, CONTEXT = b"regulatory T cells", "request 1"
KEY = X25519PrivateKey.generate()


@pytest.fixture
def root(tmp_path):
    create_authority(tmp_path / "authority")
    for identity in (SENDER, RECIPIENT, SERVER):
        issue_node(tmp_path / "authority", tmp_path / identity.name, *identity)
    return tmp_path


def encrypt(root, sender="south", key_signer="north", context=CONTEXT):
    signed_key = sign_recipient_key(root / key_signer, KEY, context)
    return encrypt_message(root / sender, PLAINTEXT, signed_key, RECIPIENT, context)


def decrypt(root, ciphertext, signature, key=KEY, sender=SENDER):
    return decrypt_message(root / "north", ciphertext, signature, key, sender, CONTEXT)


def test_only_the_recipients_key_reads_the_message(root):
    ciphertext, signature = encrypt(root)
    assert PLAINTEXT not in ciphertext + signature.body
    assert decrypt(root, ciphertext, signature) == PLAINTEXT
    for key in (X25519PrivateKey.generate(), None):
        with pytest.raises(StaleKeyError):
            decrypt(root, ciphertext, signature, key)


def test_sender_refuses_a_key_of_another_node_or_request(root):
    with pytest.raises(SignatureError, match="not signed by site north"):
        encrypt(root, key_signer="hub")
    with pytest.raises(SignatureError, match="another request"):
        encrypt_message(root / "south", PLAINTEXT, sign_recipient_key(root / "north", KEY, "other"), RECIPIENT, CONTEXT)


def test_recipient_refuses_a_forged_changed_or_misdirected_message(root):
    with pytest.raises(SignatureError, match="not signed by site south"):
        decrypt(root, *encrypt(root, sender="hub"))
    with pytest.raises(SignatureError, match="another request"):
        decrypt(root, *encrypt(root, context="request 2"))
    ciphertext, signature = encrypt(root)
    with pytest.raises(SignatureError, match="differs"):
        decrypt(root, ciphertext[:-1], signature)
    with pytest.raises(SignatureError, match="another kind of statement"):
        decrypt(root, ciphertext, sign_recipient_key(root / "south", KEY, CONTEXT))


def test_another_node_cannot_claim_a_ciphertext_by_signing_it(root):
    ciphertext, _ = encrypt(root)
    statement = encryption._Ciphertext(
        CONTEXT, KEY.public_key().public_bytes_raw(), hashlib.sha256(ciphertext).digest()
    )
    with pytest.raises(SignatureError, match="not encrypted by server hub"):
        decrypt(root, ciphertext, encryption._sign_statement(root / "hub", statement), sender=SERVER)


def test_certificates_renewed_with_new_keys_work_and_revoked_ones_do_not(root):
    message = encrypt(root)
    for identity in (SENDER, RECIPIENT):
        (root / identity.name / KEY_FILE).unlink()
        issue_node(root / "authority", root / identity.name, *identity)
    assert decrypt(root, *message) == decrypt(root, *encrypt(root)) == PLAINTEXT
    revoke_node(root / "authority", "north")
    install_crl(root / "south", root / "authority" / CRL_FILE)
    with pytest.raises(SignatureError, match="revoked"):
        encrypt(root)
