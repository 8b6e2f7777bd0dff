"""A CA whose clock is two days ahead revokes a spare researcher, and the operator installs the list at the server.

Either `install-crl` must refuse the list, or the other nodes must keep their access. The control has the right time.
"""

import time

from harness import OPTIONS, run_scenario


def find_bug(consortium):
    consortium.create_nodes(sides={})
    consortium.create_node("guest", "researcher")
    consortium.start_node("hub")
    time.sleep(8)
    consortium.run_command("check", "--directory", "analyst")
    clock = consortium.create_clock("ca", 0 if OPTIONS.control else 2 * 86_400)
    consortium.run_command("certs", "revoke", "--authority", "ca", "--name", "guest", environment=clock)
    if consortium.show_command("certs", "install-crl", "ca/crl.pem", "--directory", "hub").returncode:
        return None
    time.sleep(5)
    consortium.show_command("check", "--directory", "hub")
    if consortium.show_command("check", "--directory", "analyst").returncode:
        return "the server refuses a researcher who is not revoked, although both of their clocks are right"
    return None


run_scenario(find_bug)
