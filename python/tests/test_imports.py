"""The library's modules are layers."""

import ast
from graphlib import TopologicalSorter
from pathlib import Path

import varve


def imports_of(module: Path) -> set[str]:
    """It counts those under TYPE_CHECKING, and within functions."""
    relative = [node for node in ast.walk(ast.parse(module.read_text())) if isinstance(node, ast.ImportFrom) and node.level]
    return {node.module or name.name for node in relative for name in node.names}


def test_no_modules_import_each_other_in_a_circle() -> None:
    imports = {module.stem: imports_of(module) for module in Path(varve.__file__).parent.glob("*.py")}
    order = list(TopologicalSorter(imports).static_order())  # It raises CycleError.
    assert order.index("_reading") < order.index("_writing") < order.index("transactions") < order.index("client")
