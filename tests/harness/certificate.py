"""TLS credentials for the servers of tests."""

from harness.command import run_command


def create_certificate(
    directory,
    names=("IP:127.0.0.1", "DNS:bucket.localhost"),
    key_type="ec -pkeyopt ec_paramgen_curve:P-256",
):
    """Returns the paths of a self-signed certificate and its key, named as MinIO expects."""
    directory.mkdir(exist_ok=True)
    certificate_path, key_path = directory / "public.crt", directory / "private.key"
    command = f"openssl req -x509 -newkey {key_type} -nodes -days 2"
    subject = ["-subj", "/CN=flashvec", "-addext", f"subjectAltName={','.join(names)}"]
    run_command(*command.split(), *subject, "-out", certificate_path, "-keyout", key_path)
    return certificate_path, key_path
