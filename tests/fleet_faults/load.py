"""Load from `flashvec bench`, whose answers are not recorded."""

import contextlib
import subprocess


@contextlib.contextmanager
def send_load(host, query_file_name, rate_share, *options):
    """Queries the index of the client `host`, and fails if the load has ended early."""
    command = host.create_flashvec_command(
        "bench", host.name, "--queries", host.directory / "workload" / query_file_name,
        "--recall-queries=0", "--duration-s=900", "--threads=2",
        f"--rate={rate_share * host.options.rate}", *options,
    )  # fmt: skip
    with subprocess.Popen(command) as process:
        try:
            yield
            assert process.poll() is None, f"{command} exited with {process.returncode}"
        finally:
            process.kill()
