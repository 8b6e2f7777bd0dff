"""A CA is restored from a backup that precedes the replacement of a researcher's key. The researcher is then revoked.

The revocation must end the researcher's access, or the command must fail. The control restores a current backup.
"""

import shutil
import time

from harness import OPTIONS, run_scenario


def find_bug(consortium):
    root = consortium.root
    consortium.create_nodes()
    consortium.start_nodes()
    if not OPTIONS.control:
        shutil.copytree(root / "ca", root / "ca-backup")
    consortium.replace_key("analyst")
    if OPTIONS.control:
        shutil.copytree(root / "ca", root / "ca-backup")

    consortium.delete_directories("ca")
    shutil.copytree(root / "ca-backup", root / "ca")
    consortium.run_command("certs", "install-crl", "hub/crl.pem", "--authority", "ca", is_shown=True)
    if consortium.show_command("certs", "revoke", "--authority", "ca", "--name", "analyst").returncode:
        return None
    consortium.run_command("certs", "install-crl", "ca/crl.pem", "--directory", "hub", is_shown=True)
    consortium.show_command("certs", "show", "--authority", "ca")
    time.sleep(5)
    if consortium.show_command("datasets", "--cluster", "analyst").returncode:
        return None
    run_id = consortium.complete_run()
    consortium.show_command("run", "transfer-labels", run_id, "--cluster", "analyst", "--column", "label")
    return "`certs revoke` exited with 0, but the researcher has completed a run afterwards"


run_scenario(find_bug)
