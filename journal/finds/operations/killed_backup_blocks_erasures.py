"""A backup is killed, and the site can no longer delete its temporary file on the backup volume.

By default, root has run the backup into its own directory, and the site runs as another user. With `--variant frozen`,
the backup volume is a loop device that stops responding. Withdrawals and runs must not depend on that volume. The
control lets the backup finish. The script needs root.
"""

import subprocess
import time

from harness import OPTIONS, SetupError, run_scenario


def write_backup(consortium):
    consortium.spawn_command("backup", "backup", "--directory", "north", "--output", "backups/north.zip")
    process = consortium.processes["backup"]
    while process.poll() is None and (
        OPTIONS.control or not any(consortium.root.glob("north/data/preparing-*/output"))
    ):
        time.sleep(0.001)
    consortium.stop_node("backup", is_killed=True)
    if not OPTIONS.control and not any(consortium.root.glob("backups/.*.tmp")):
        raise SetupError("the backup has ended before the kill")


def check_other_user(consortium):
    consortium.transfer_to_service("north", "north-mirror")
    consortium.start_node("north", as_service=True)
    consortium.start_nodes()
    write_backup(consortium)
    time.sleep(12)
    donor = min(consortium.list_donors("protein").values())
    commands = ("site", "withdraw", "--dataset", "blood", "--donor", donor), ("backup", "--output", "tmp/north.zip")
    exit_codes = [
        consortium.show_command(*command, "--directory", "north", as_service=True).returncode
        for command in (*commands, ("check",))
    ]
    return f"`site withdraw`, `backup` and `check` exit with {exit_codes}" if any(exit_codes) else None


def check_frozen_volume(consortium):
    consortium.start_nodes()
    consortium.stop_node("north", is_killed=True)
    write_backup(consortium)
    subprocess.run(["fsfreeze", "--freeze", consortium.root / "backups"], check=True)
    try:
        consortium.start_node("north")
        result = consortium.show_command("check", "--directory", "analyst", "--wait-for", "north", "--timeout", 45)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", consortium.root / "backups"], check=True)
    consortium.wait_for_sites("north")
    return "the site does not start while the backup volume is frozen" if result.returncode else None


def find_bug(consortium):
    consortium.create_nodes()
    (backup_directory := consortium.root / "backups").mkdir(mode=0o700)
    if OPTIONS.variant != "frozen":
        return check_other_user(consortium)
    subprocess.run(["mkfs.ext4", "-q", image_path := consortium.root / "backups.img", "64M"], check=True)
    subprocess.run(["mount", "-o", "loop", image_path, backup_directory], check=True)
    try:
        return check_frozen_volume(consortium)
    finally:
        subprocess.run(["umount", backup_directory], check=True)


run_scenario(find_bug)
