"""Records every state in which a kill can leave a directory."""

import shutil
import sys


def _read_tree(directory):
    return {path: path.stat().st_size for path in directory.rglob("*")}


def copy_at_crash_points(function, directory, copy_root):
    """Call `function`, and return a copy of `directory` for each of its states after any call of a built-in function.

    A kill leaves exactly what the completed system calls have written.
    """
    copies, trees = [], [_read_tree(directory)]

    def copy_changed_directory(frame, event, called):
        is_system_call = event == "c_return" and (called.__module__ or type(called.__self__).__module__) in (
            "posix",
            "_io",
            "io",
        )
        if is_system_call and (tree := _read_tree(directory)) != trees[-1]:
            trees.append(tree)
            copies.append(shutil.copytree(directory, copy_root / str(len(copies))))

    sys.setprofile(copy_changed_directory)
    try:
        function()
    finally:
        sys.setprofile(None)
    return copies
