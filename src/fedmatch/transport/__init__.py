"""Certificates, mutual TLS and message framing."""
