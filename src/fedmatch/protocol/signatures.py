"""The signed form of a message. `fedmatch.pki.signatures` also checks who issued the certificate."""

# The same key signs TLS handshakes and signing requests; the prefix separates the domains.
SIGNATURE_PREFIX = b"fedmatch message signature v1\0"


def is_signed_with(data: bytes, certificate_der: bytes, signature: bytes) -> bool:
    """Return whether the key of `certificate_der` has made the `signature` of `data`."""
    from cryptography import x509
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

    try:
        key = x509.load_der_x509_certificate(certificate_der).public_key()
        if not isinstance(key, Ed25519PublicKey):
            return False
        key.verify(signature, SIGNATURE_PREFIX + data)
    except (ValueError, x509.InvalidVersion, InvalidSignature):
        return False
    return True
