"""Certificates, identities, signatures and TLS contexts."""
