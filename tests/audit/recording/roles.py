"""Makes every call with the certificate of every role. Each request is harmless if it is let through."""

import asyncio

from tallyrun.v1 import delivery_pb2, monitoring_pb2, operation_pb2, submission_pb2, types_pb2

from founding import ROLES

from .probes import UNUSED_NUMBER
from .submitting import Signer

NO_MEMBER = 60_000
REQUESTS = {
    "Submission/Describe": submission_pb2.DescribeRequest(),
    "Submission/Await": submission_pb2.AwaitRequest(receipt=types_pb2.Receipt(origin=NO_MEMBER)),
    "Delivery/Subscribe": delivery_pb2.SubscribeRequest(origins=[NO_MEMBER]),
    "Delivery/Fetch": delivery_pb2.FetchRequest(origin=0, sequence=1 << 40),
    "Delivery/Commit": delivery_pb2.CommitRequest(consumer="not a name"),
    "Delivery/ListConsumers": delivery_pb2.ListConsumersRequest(),
    "Delivery/RemoveConsumer": delivery_pb2.RemoveConsumerRequest(consumer="nobody"),
    "Monitoring/GetStatus": monitoring_pb2.GetStatusRequest(),
    "Operation/DeclareCurrent": types_pb2.Batch(payload=bytes(5 << 10)),  # Too large, since a true one would count.
    "Operation/ApplyRoster": operation_pb2.ApplyRosterRequest(roster_toml="no roster"),
    "Operation/GetRoster": operation_pb2.GetRosterRequest(),
    "Operation/GetCheckpoint": operation_pb2.GetCheckpointRequest(),
    "Operation/GetPosition": operation_pb2.GetPositionRequest(),
    "Operation/CompareCopies": operation_pb2.CompareCopiesRequest(),
}


class Trespasser:
    def __init__(self, node, random):
        self._node, self._random = node, random
        self._channels = {role: node.connect(f"role-{role}") for role in ROLES}
        # Rightly signed, since a bad signature would be denied to every role.
        empty = submission_pb2.SubmitRequest(batch=Signer(node, "hasty").sign(b"", producer_sequence=UNUSED_NUMBER))
        self._requests = [*REQUESTS.items(), ("Submission/Submit", empty), ("Submission/SubmitStream", empty)]

    async def run(self):
        while not self._node.closing.is_set():
            role, (path, request) = self._random.choice(ROLES), self._random.choice(self._requests)
            # On the wire, any call with one request is a call with a stream of answers.
            method = self._channels[role].unary_stream(f"/tallyrun.v1.{path}")
            with self._node.call("role", role=role, method=path.split("/")[1]):
                responses = method(request.SerializeToString(), timeout=2)
                async for _ in responses:
                    responses.cancel()
                    break
            await asyncio.sleep(0.25)
