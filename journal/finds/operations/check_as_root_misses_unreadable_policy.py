"""Root copies a policy with mode 0600 into a site that runs as another user, and then runs `check`.

The site cannot read that policy, so `check` must report a problem. The control gives the file to the site's user.
The script needs root.
"""

import subprocess
import time

from harness import OPTIONS, run_scenario, wait_until


def find_bug(consortium):
    consortium.create_nodes()
    (consortium.root / "north/policy.toml").rename(template_path := consortium.root / "north/policy.template.toml")
    template_path.chmod(0o600)  # `cluster deploy` writes the template with this mode.
    consortium.transfer_to_service("north", "north-mirror")
    consortium.start_node("hub")
    consortium.start_node("north", as_service=True)
    wait_until(lambda: "connected to server" in (consortium.root / "north.log").read_text(), "the site's start", 280)
    subprocess.run(["cp", template_path, consortium.root / "north/policy.toml"], check=True)
    if OPTIONS.control:
        consortium.transfer_to_service("north/policy.toml")
    publication = consortium.show_command("check", "--directory", "analyst", "--wait-for", "north", "--timeout", 40)
    time.sleep(3)
    if not consortium.show_command("check", "--directory", "north").returncode and publication.returncode:
        return "`check` exits with 0 and says that the site publishes its dataset, but the site publishes nothing"
    return None


run_scenario(find_bug)
