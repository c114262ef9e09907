"""All that the members agree on: a numbered series of cuts, kept in etcd."""

import http.client
import json
from base64 import b64decode, b64encode
from contextlib import closing
from typing import Any, Optional

from tallyrun.v1.certificate_pb2 import Certificate


def _key(height: int) -> str:
    return b64encode(b"cuts/%020d" % height).decode()


class CutLog:
    """Talks to one member of etcd through its JSON gateway. Raises OSError while that has no quorum, or is away."""

    def __init__(self, address: str):
        self._address = address

    def get(self, height: int) -> Optional[Certificate]:
        found = self._call("range", {"key": _key(height)}).get("kvs")
        return Certificate.FromString(b64decode(found[0]["value"])) if found else None

    def propose(self, height: int, cut: Certificate) -> None:
        """The first proposal for a height wins, and stays for ever. `get` tells which that was."""
        is_free = {"key": _key(height), "target": "CREATE", "create_revision": 0}
        put = {"key": _key(height), "value": b64encode(cut.SerializeToString()).decode()}
        self._call("txn", {"compare": [is_free], "success": [{"request_put": put}]})

    def _call(self, method: str, request: dict[str, Any]) -> dict[str, Any]:
        with closing(http.client.HTTPConnection(self._address, timeout=2)) as connection:
            try:
                connection.request("POST", f"/v3/kv/{method}", json.dumps(request).encode())
                response = connection.getresponse()
                body = response.read()
            except http.client.HTTPException as failure:
                raise OSError(f"etcd: {failure!r}") from None
        if response.status != http.client.OK:
            raise OSError(f"etcd: {body!r}")
        return json.loads(body)
