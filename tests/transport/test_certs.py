import json
import shutil
from datetime import timedelta
from pathlib import Path

import pytest
from typer.testing import CliRunner

from fedmatch.cli.certs import app
from fedmatch.errors import InputError
from fedmatch.pki.authority import install_crl, revoke_node
from fedmatch.pki.signatures import SignatureError, SignatureVerifier, read_identity, sign_message
from tests.transport.consortium import Consortium, run_async


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run_command(command):
    result = CliRunner().invoke(app, command.split(), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.output


def sign_node(bundle, name="site-2", role="site", authority="authority", days=365):
    options = f"--authority {authority} --name {name} --role {role} --output {bundle} --days {days}"
    return run_command(f"sign node/request.pem {options}")


def show_certificates(directory):
    return json.loads(run_command(f"show --directory {directory} --json"))["certificates"]


def read_files():
    return {path: path.read_bytes() for path in Path().rglob("*") if path.is_file()}


@run_async
async def test_onboarding_renewal_and_revocation(consortium):
    fingerprint = run_command("request --directory node --name server-9 --role server").split()[-1]
    assert fingerprint in sign_node("bundle.pem", days=1)
    run_command("install bundle.pem --directory node")
    assert read_identity(Path("node")) == ("site-2", "site")
    assert Path("node/key.pem").stat().st_mode & 0o777 == 0o600
    key = Path("node/key.pem").read_bytes()
    assert [path for path, content in read_files().items() if key in content] == [Path("node/key.pem")]
    (first,) = show_certificates("node")

    run_command("renew --directory node")
    sign_node("renewed.pem")
    run_command("install renewed.pem --directory node")
    (renewed,) = show_certificates("node")
    assert renewed["expiry_time"] > first["expiry_time"]
    assert (renewed["key_fingerprint"], renewed["status"]) == (fingerprint, "valid")
    async with consortium.listen(), consortium.connect(Path("node")):
        assert consortium.connections[0].peer == ("site-2", "site")

    assert "Revoked 2" in run_command("revoke --authority authority --name site-2")
    run_command("install-crl authority/crl.pem --directory node")
    assert "site site-2: revoked" in run_command("show --directory node")
    assert [row["name"] for row in show_certificates("authority") if row["status"] == "revoked"] == ["site-2"] * 2


SIGN = "sign node/request.pem --authority authority"
INVALID_COMMANDS = {
    "init --authority authority": "already exists",
    "request --directory new --name ../site --role site": "node name",
    "request --directory new --name site --role admin": "must be one of",
    f"{SIGN} --name site-1 --role site --output new.pem": "site-1 has a valid certificate for another key",
    f"{SIGN} --name site-2 --role server --output new.pem": "site-2 has a valid certificate for another key or role",
    f"{SIGN} --name site-2 --role site --output node/key.pem": "already exists",
    f"{SIGN} --name site-2 --role site --output missing/new.pem": "does not exist",
    "sign bundle.pem --authority authority --name x --role site --output new.pem": "does not hold a signing request",
    "sign node/request.pem --authority missing --name x --role site --output new.pem": "cannot read missing/ca.pem",
    "install bundle.pem --directory site-1": "is not for the key",
    "install foreign.pem --directory node": "different CA",
    "install node/certificate.pem --directory node": "followed by that of its CA",
    "install-crl foreign/crl.pem --directory node": "not signed by this node's CA",
    "install-crl site-1/crl.pem --directory node": "is older than",
    "revoke --authority authority --name unknown": "has issued no certificate to unknown",
    "revoke --authority authority --name *": "node name",
    "renew --directory missing": "cannot read",
}


def test_invalid_commands_name_the_cause_and_change_no_file(consortium):
    revoke_node(consortium.authority, "researcher-1")
    run_command("init --authority foreign")
    run_command("request --directory node --name site-2 --role site")
    sign_node("bundle.pem")
    sign_node("foreign.pem", authority="foreign")
    run_command("install bundle.pem --directory node")
    files = read_files()
    for command, expected_message in INVALID_COMMANDS.items():
        with pytest.raises(InputError, match=expected_message):
            run_command(command)
        assert read_files() == files, command


def test_revoked_node_needs_a_new_key_and_cannot_roll_back_its_list(consortium):
    run_command("request --directory node --name site-2 --role site")
    sign_node("bundle.pem")
    run_command("install bundle.pem --directory node")
    revoke_node(consortium.authority, "site-2")
    run_command("install-crl authority/crl.pem --directory node")
    with pytest.raises(InputError, match="is revoked"):
        run_command("install bundle.pem --directory node")
    with pytest.raises(InputError, match="new key"):
        sign_node("same-key.pem")
    shutil.move("node/key.pem", "old-key.pem")
    run_command("renew --directory node")
    sign_node("new-key.pem")
    run_command("install new-key.pem --directory node")
    assert show_certificates("node")[0]["status"] == "valid"


def test_signature_binds_the_data_to_a_consortium_identity(consortium, tmp_path):
    verifier = SignatureVerifier(consortium.site)
    certificate, signature = sign_message(consortium.researcher, b"request")
    assert verifier.verify(b"request", certificate, signature) == ("researcher-1", "researcher")
    for arguments, expected_message in [
        ((b"changed", certificate, signature), "does not match"),
        ((b"request", certificate, b""), "does not match"),
        ((b"request", sign_message(consortium.server, b"")[0], signature), "does not match"),
        ((b"request", certificate[:-1], signature), "malformed"),
        ((b"request", *sign_message(Consortium(tmp_path / "foreign").researcher, b"request")), "not issued"),
    ]:
        with pytest.raises(SignatureError, match=expected_message):
            verifier.verify(*arguments, require_current=False)


@pytest.mark.parametrize("defect", ["expired", "revoked"])
def test_signature_of_a_former_member_is_valid_only_for_old_records(consortium, defect):
    verifier = SignatureVerifier(consortium.site)
    if defect == "expired":
        consortium.add_node("researcher-1", "researcher", validity=timedelta(hours=-1))
    else:
        revoke_node(consortium.authority, "researcher-1")
        install_crl(consortium.site, consortium.authority / "crl.pem")
    signed = sign_message(consortium.researcher, b"request")
    with pytest.raises(SignatureError, match=defect):
        verifier.verify(b"request", *signed)
    assert verifier.verify(b"request", *signed, require_current=False).name == "researcher-1"
