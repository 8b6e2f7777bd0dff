"""`fedmatch certs`: the consortium's certificate authority and each node's certificate."""

import json
from datetime import timedelta
from pathlib import Path
from typing import Annotated

import typer

from fedmatch.errors import InputError
from fedmatch.pki.identity import CA_FILE, CERTIFICATE_FILE, CRL_FILE, ROLES
from fedmatch.storage.files import register_node_owner

app = typer.Typer(
    help="Create, sign, install, renew and revoke the certificates that identify nodes.", no_args_is_help=True
)

_AuthorityDirectory = Annotated[Path, typer.Option("--authority", help="Directory of the certificate authority (CA).")]
_NodeDirectory = Annotated[Path, typer.Option("--directory", help="Directory of the node.")]
_AnyDirectory = Annotated[Path, typer.Option("--directory", "--authority", help="Directory of a node or of the CA.")]
_Name = Annotated[str, typer.Option(help="Name of the node: lower-case letters, digits and hyphens.")]
_Role = Annotated[str, typer.Option(help=f"Role of the node: {', '.join(ROLES)}.")]


@app.command("init", epilog="Example: fedmatch certs init --authority ca")
def create_ca(authority_directory: _AuthorityDirectory) -> None:
    """Create the consortium's CA. Run once, by the operator."""
    from fedmatch.pki.authority import create_authority

    create_authority(authority_directory)
    print(f"Created the CA in {authority_directory}. Back it up and keep it private.")
    _print_ca_fingerprint(authority_directory)


@app.command("request", epilog="Example: fedmatch certs request --directory site --name protein-1 --role site")
def request_certificate(node_directory: _NodeDirectory, name: _Name, role: _Role) -> None:
    """Create a node's private key, if it has none, and a signing request. The key never leaves the directory."""
    from fedmatch.pki.authority import create_signing_request
    from fedmatch.pki.certificates import compute_key_fingerprint, read_signing_request

    register_node_owner(node_directory)
    request_path = create_signing_request(node_directory, name, role)
    print(f"Send {request_path} to the operator of the CA.")
    print(f"Node key fingerprint: {compute_key_fingerprint(read_signing_request(request_path))}")


@app.command(
    "sign",
    epilog="Example: fedmatch certs sign request.pem --authority ca --name protein-1 --role site --output bundle.pem",
)
def sign_certificate(
    request_path: Annotated[Path, typer.Argument(metavar="REQUEST", help="The node's signing request.")],
    authority_directory: _AuthorityDirectory,
    name: _Name,
    role: _Role,
    bundle_path: Annotated[Path, typer.Option("--output", help="New file for the bundle that the node installs.")],
    days: Annotated[int, typer.Option(min=1, max=3650, help="Validity period in days.")] = 365,
) -> None:
    """Sign a request. --name and --role decide the node's identity; those in the request are ignored."""
    from fedmatch.pki.authority import sign_request
    from fedmatch.pki.certificates import compute_key_fingerprint

    certificate = sign_request(authority_directory, request_path, name, role, bundle_path, timedelta(days))
    print(f"Certified {role} {name} until {certificate.not_valid_after_utc:%Y-%m-%d}.")
    print(f"Node key fingerprint: {compute_key_fingerprint(certificate)}")
    print(f"Confirm the fingerprint with the node's owner, then send them {bundle_path}.")


@app.command("install", epilog="Example: fedmatch certs install bundle.pem --directory site")
def install_certificate(
    bundle_path: Annotated[Path, typer.Argument(metavar="BUNDLE", help="The output of `fedmatch certs sign`.")],
    node_directory: _NodeDirectory,
) -> None:
    """Verify and install a new or renewed certificate. A running node loads it without a restart."""
    from fedmatch.pki.authority import install_bundle
    from fedmatch.pki.signatures import read_identity

    register_node_owner(node_directory)
    install_bundle(node_directory, bundle_path)
    print(f"Installed the certificate of {read_identity(node_directory)}.")
    _print_ca_fingerprint(node_directory)


@app.command("renew", epilog="Example: fedmatch certs renew --directory site")
def renew_certificate(node_directory: _NodeDirectory) -> None:
    """Create a signing request for the node's current key, name and role. Continue with `sign` and `install`."""
    from fedmatch.pki.signatures import read_identity

    request_certificate(node_directory, *read_identity(node_directory))


@app.command("revoke", epilog="Example: fedmatch certs revoke --authority ca --name protein-1")
def revoke_certificates(authority_directory: _AuthorityDirectory, name: _Name) -> None:
    """Revoke every certificate of a node. This takes effect once a running node has installed the new list."""
    from fedmatch.pki.authority import ISSUED_DIRECTORY, revoke_node

    if not (revoked_count := revoke_node(authority_directory, name)):
        raise InputError(
            f"nothing was revoked: every certificate of {name} that this CA knows is in its list. If the CA was "
            f"restored from a backup, copy each later certificate to {authority_directory / ISSUED_DIRECTORY / name}/ "
            f"as a .pem file, and repeat this. Otherwise install {authority_directory / CRL_FILE} at the servers"
        )
    print(f"Revoked {revoked_count} certificate(s) of {name}.")
    print(f"Send {authority_directory / CRL_FILE} to the servers and run `fedmatch certs install-crl` there.")
    print("They pass it on.")


@app.command("install-crl", epilog="Example: fedmatch certs install-crl crl.pem --directory server")
def install_revocation_list(
    crl_path: Annotated[Path, typer.Argument(metavar="CRL", help="The CA's crl.pem.")], directory: _AnyDirectory
) -> None:
    """Verify and install a revocation list. A running node disconnects the revoked peers within seconds."""
    from fedmatch.pki.authority import install_crl

    register_node_owner(directory)
    install_crl(directory, crl_path)
    print(f"Installed the revocation list in {directory}.")


@app.command("show", epilog="Example: fedmatch certs show --directory site")
def show_certificates(
    directory: _AnyDirectory,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Show a node's certificate, or every certificate that the CA has issued."""
    from fedmatch.pki.authority import CA_KEY_FILE, get_certificate_status, list_certificates
    from fedmatch.pki.certificates import compute_key_fingerprint, get_identity, read_certificate, read_crl
    from fedmatch.pki.revocations import read_revocations

    ca_certificate = read_certificate(directory / CA_FILE)
    revocations = [*read_crl(directory / CRL_FILE, ca_certificate), *read_revocations(directory, ca_certificate)]
    revoked_count = len({entry.serial_number for entry in revocations})
    is_authority = (directory / CA_KEY_FILE).exists()
    certificates = list_certificates(directory) if is_authority else [read_certificate(directory / CERTIFICATE_FILE)]
    rows = [
        {
            **get_identity(certificate)._asdict(),
            "status": get_certificate_status(certificate, revocations),
            "expiry_time": certificate.not_valid_after_utc.isoformat(),
            "key_fingerprint": compute_key_fingerprint(certificate),
        }
        for certificate in certificates
    ]
    if as_json:
        fingerprint = compute_key_fingerprint(ca_certificate)
        print(json.dumps({"ca_key_fingerprint": fingerprint, "revoked_count": revoked_count, "certificates": rows}))
        return
    _print_ca_fingerprint(directory)
    print(f"Revocation list: {revoked_count} certificate(s)")
    for row in rows:
        print("{role} {name}: {status}, expiry {expiry_time}, key fingerprint {key_fingerprint}".format(**row))


def _print_ca_fingerprint(directory: Path) -> None:
    from fedmatch.pki.certificates import compute_key_fingerprint, read_certificate

    print(f"CA key fingerprint: {compute_key_fingerprint(read_certificate(directory / CA_FILE))}")
