"""A site's machine is lost after a confirmed withdrawal, and the site is installed again from its first directory.

That directory has the key and `node.toml`, like the output of `cluster deploy`. All three servers still hold the
withdrawal, so the site must omit the donor or refuse the import. The control restores a backup instead. With `--variant
secret`, nobody withdraws: the site must refuse to prepare the same donors under a second secret.
"""

import shutil
import time

from harness import OPTIONS, run_scenario


def read_digest(consortium):
    return consortium.read_json("site", "datasets", "--directory", "south")[0]["digest"]


def find_bug(consortium):
    root = consortium.root
    consortium.create_nodes(servers=("hub-1", "hub-2", "hub-3"))
    (root / "deployed").mkdir()
    for path in (*root.glob("south/*.pem"), root / "south/node.toml"):
        shutil.copy(path, root / "deployed")
    consortium.run_command("backup", "--directory", "south", "--output", "south.zip")
    consortium.start_nodes()
    run_id, first_digest = consortium.complete_run(), read_digest(consortium)
    consortium.run_command("run", "impute-genes", run_id, "--cluster", "analyst", "--genes", "CD14")
    donors = consortium.list_donors("rna")
    donor = min(donors.values())
    if OPTIONS.variant != "secret":
        consortium.run_command("run", "remove", run_id, "--cluster", "analyst")
        consortium.run_command("site", "withdraw", "--directory", "south", "--dataset", "blood", "--donor", donor)

    consortium.stop_node("south", is_killed=True)
    consortium.delete_directories("south", "south-mirror")
    if OPTIONS.control:
        consortium.restore_site("south", "south.zip")
    else:
        shutil.copytree(root / "deployed", root / "south")
        consortium.write_policy("south")
    exit_code = consortium.prepare_dataset("south", check=False, is_shown=True).returncode
    consortium.start_node("south")
    time.sleep(20)
    if exit_code and consortium.prepare_dataset("south", check=False, is_shown=True).returncode:
        return None
    consortium.wait_for_sites("south")
    consortium.show_command("site", "confirm-withdrawals", "--directory", "south")
    consortium.show_command("check", "--directory", "south")
    run_id = consortium.complete_run()
    consortium.run_command("run", "impute-genes", run_id, "--cluster", "analyst", "--genes", "CD14", is_shown=True)
    if OPTIONS.variant == "secret":
        return "the site has released the same cells under a second secret" * (read_digest(consortium) != first_digest)
    _, rows = consortium.export_rows("south", run_id, is_shown=True)
    cell_count = sum(donors[row["cell"]] == donor for row in rows)
    return f"a new run and its release use {cell_count} cells of the withdrawn donor" if cell_count else None


run_scenario(find_bug)
