"""Certificates for nodes on loopback."""

from pathlib import Path

import trustme


class Authority:
    """A certificate authority whose files lie in `folder`."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True)
        self._issuer = trustme.CA()
        self.certificate = folder / "ca.pem"
        self._issuer.cert_pem.write_to_path(self.certificate)

    def issue(self, name: str, host: str = "127.0.0.1") -> tuple[Path, Path]:
        """Return the files of a new certificate for `host`, and of its key."""
        issued = self._issuer.issue_cert(host)
        certificate, key = (
            self.certificate.with_name(f"{name}.pem"),
            self.certificate.with_name(f"{name}.key"),
        )
        issued.cert_chain_pems[0].write_to_path(certificate)
        issued.private_key_pem.write_to_path(key)
        return certificate, key
