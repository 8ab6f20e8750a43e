"""Adds the protobuf modules and the C++ client to the build of the package."""

import subprocess
import sys

from setuptools import Distribution, setup
from setuptools.command.bdist_wheel import bdist_wheel
from setuptools.command.build_py import build_py


class BuildWithGeneratedFiles(build_py):
    def run(self) -> None:
        output_directory = "." if self.editable_mode else self.build_lib
        subprocess.run([sys.executable, "generate_stubs.py", output_directory], check=True)
        subprocess.run(["./bundle_client.sh", f"{output_directory}/flashvec/lib"], check=True)
        super().run()


class PlatformDistribution(Distribution):
    def has_ext_modules(self) -> bool:
        return True


class WheelForAnyInterpreter(bdist_wheel):
    """ctypes loads the library, which therefore depends on no version of Python."""

    def get_tag(self) -> tuple[str, str, str]:
        return "py3", "none", super().get_tag()[2]


setup(
    distclass=PlatformDistribution,
    cmdclass={"build_py": BuildWithGeneratedFiles, "bdist_wheel": WheelForAnyInterpreter},
)
