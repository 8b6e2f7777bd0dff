"""The fedmatch command."""

import os

from fedmatch.system import LIBRARY_SETTINGS

os.environ.update(LIBRARY_SETTINGS | dict(os.environ))  # Not in `main`, because the commands' modules import numpy.
