"""Runs a recorded node with both the gate and the process faults."""

from tests.faults import recorder
from tests.faults.gate import install_gate
from tests.faults.process_faults import install_faults

if __name__ == "__main__":
    install_gate()
    recorder.main(install_faults)
