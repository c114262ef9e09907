"""The demo's processes, which it kills and starts again."""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from typing import Any


class Process:
    def __init__(self, log: Path, *command: Any, **options: Any):
        self.log, self._command, self._options = log, command, options
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            self._process = subprocess.Popen(self._command, stdout=log, stderr=log, **self._options)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def check(self) -> None:
        if self._process.poll() is not None:
            sys.exit(f"{self.log.stem} has ended by itself:\n{self.log.read_text(errors='replace')[-2000:]}")


class Database(Process):
    """A PostgreSQL from Debian's package, which listens only on a socket in its own folder."""

    def __init__(self, folder: Path, *initdb_options: str):
        programs = sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
        if not programs:
            sys.exit("PostgreSQL is missing; install the package postgresql")
        folder.mkdir()
        options: dict[str, Any] = {"cwd": folder}
        if os.geteuid() == 0:  # which it refuses to run as
            shutil.chown(folder, "postgres")
            options["user"] = "postgres"
        initdb: list[Any] = [programs[-1], "-D", folder, "-U", "bank"]
        subprocess.run([*initdb, *initdb_options], check=True, capture_output=True, **options)
        self.address = f"host={folder} user=bank dbname=postgres"
        server = programs[-1].with_name("postgres")
        super().__init__(folder.with_suffix(".log"), server, "-D", folder, "-k", folder, "-h", "", **options)

    def kill(self) -> None:
        """It ends all its processes at once, and recovers from its log at the next start."""
        with suppress(ProcessLookupError):
            self._process.send_signal(signal.SIGQUIT)
        self._process.wait()
