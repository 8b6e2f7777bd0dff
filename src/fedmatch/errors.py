"""Errors that the command line reports as a message, without a traceback."""


class FedmatchError(Exception):
    """An expected failure whose message names the cause."""


class InputError(FedmatchError):
    """A file, option or configuration value is invalid."""


class PolicyError(FedmatchError):
    """The site's policy forbids the operation."""


class UnavailableError(FedmatchError):
    """A process, dataset or result is not available now; the operation can be retried."""


class NotFoundError(FedmatchError):
    """No run or site has the given id or name."""


class RunError(FedmatchError):
    """A run did not succeed."""
