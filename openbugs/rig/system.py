"""The machine's own tools."""

import subprocess
from collections.abc import Sequence
from pathlib import Path


def sh(command: str) -> None:
    subprocess.run(command.split(), check=True)


def mount_memory(folder: Path, size: str) -> None:
    """Makes the folder a disk of its own, of a size such as 512m."""
    folder.mkdir(exist_ok=True)
    sh(f"mount -t tmpfs -o size={size},mode=700 disk {folder}")


def firewall(hook: str, rules: Sequence[str], kind: str = "filter", priority: str = "0") -> None:
    """Adds rules of nftables."""
    chain = f"chain {hook}_{priority} {{\ntype {kind} hook {hook} priority {priority};\n" + "\n".join(rules) + "\n}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip faults {{\n{chain}\n}}\n", text=True, check=True)
