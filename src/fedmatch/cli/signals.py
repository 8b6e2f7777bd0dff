"""Unwinds on SIGTERM and SIGHUP, so that child processes are stopped and temporary files are removed."""

import signal
import sys

_received_signals: list[int] = []


def exit_if_signalled() -> None:
    """Raise SystemExit if a signal has arrived. Long work calls this, as library code may swallow the first one."""
    if _received_signals:
        sys.exit(128 + _received_signals[0])


def _handle_signal(signal_number: int, _frame: object) -> None:
    _received_signals.append(signal_number)
    exit_if_signalled()


def install_signal_handlers() -> None:
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) != signal.SIG_IGN:  # nohup ignores SIGHUP.
            signal.signal(signal_number, _handle_signal)
