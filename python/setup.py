"""Adds the generation of the protobuf modules to the build of the package."""

import subprocess
import sys

from setuptools import setup
from setuptools.command.build_py import build_py


class BuildWithStubs(build_py):
    def run(self) -> None:
        output_directory = "." if self.editable_mode else self.build_lib
        subprocess.run([sys.executable, "generate_stubs.py", output_directory], check=True)
        super().run()


setup(cmdclass={"build_py": BuildWithStubs})
