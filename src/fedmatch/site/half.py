"""The former name of `load_stored_result`, until its last two callers have moved."""

from fedmatch.site.storage.results import load_stored_result as load_half

__all__ = ["load_half"]
