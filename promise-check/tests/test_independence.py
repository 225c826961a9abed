"""The check shares no code with the product, so that both cannot have one mistake."""

import ast
import sys
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parents[1] / "promise_check"
ALLOWED_PACKAGES = {"promise_check", "cryptography", "py_arkworks_bls12381", *sys.stdlib_module_names}


def test_package_imports_nothing_of_the_product():
    modules = set()
    for path in PACKAGE_DIRECTORY.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                modules.update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                modules.add(node.module)
    assert "promise_check.rules.check" in modules
    assert {module.split(".")[0] for module in modules} <= ALLOWED_PACKAGES
