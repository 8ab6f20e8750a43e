"""TLS credentials for servers on loopback."""

from harness.command import run_command


def create_certificate(directory):
    """Returns the paths of a self-signed certificate and its key, named as MinIO expects."""
    directory.mkdir(exist_ok=True)
    certificate_path, key_path = directory / "public.crt", directory / "private.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    names = ["-subj", "/CN=flashvec", "-addext", "subjectAltName=IP:127.0.0.1,DNS:bucket.localhost"]
    run_command(*command.split(), *names, "-out", certificate_path, "-keyout", key_path)
    return certificate_path, key_path
