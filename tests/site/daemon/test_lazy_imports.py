import ast
from pathlib import Path

import fedmatch.site


def list_unlocked_imports(node, is_in_function=False):
    if isinstance(node, ast.With) and ast.unparse(node.items[0]) == "LAZY_IMPORT_LOCK":
        return []
    if isinstance(node, ast.Import | ast.ImportFrom):
        return [ast.unparse(node)] * is_in_function
    is_in_function |= isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
    return [text for child in ast.iter_child_nodes(node) for text in list_unlocked_imports(child, is_in_function)]


def test_threads_of_a_serving_site_import_one_at_a_time():
    """Two repair threads once imported `anndata` and `anndata.io` at once, after which no dataset could be repaired."""
    root = Path(fedmatch.site.__file__).parent
    paths = [path for name in ("daemon", "migration") for path in (root / name).rglob("*.py")]
    assert [text for path in paths for text in list_unlocked_imports(ast.parse(path.read_text()))] == []
