"""Signing a batch, and the two ways of sending it."""

import asyncio
import itertools
import time

import grpc
import nacl.signing
from tallyrun.v1 import submission_pb2, types_pb2

SILENCE_S = 45  # Far beyond the admission timeout, which should end every attempt.
CODE_NAMES = {code.value[0]: code.name for code in grpc.StatusCode}


class Signer:
    def __init__(self, node, name):
        seed = (node.folder / f"member{node.member}" / f"{name}.key").read_text()
        self._key = nacl.signing.SigningKey(bytes.fromhex(seed))
        self._node, self._numbers = node, itertools.count(1)
        self.producer = node.producers[name]

    def sign(self, payload, origin=None, **changes):
        fields = {"producer": self.producer, "payload": payload, **changes}
        if "producer_sequence" not in fields:
            fields["producer_sequence"] = next(self._numbers)
        batch = types_pb2.Batch(**fields)
        digest = self._node.digest(self._node.member if origin is None else origin, batch)
        batch.signature = self._key.sign(digest).signature
        return batch


def describe(receipt):
    return [receipt.origin, receipt.incarnation, receipt.sequence, receipt.digest[:8].hex()]


class Submitter:
    """Subclasses have `send`, which gives a receipt, or else what was said instead."""

    def __init__(self, node):
        self.node = node

    async def attempt(self, batch, wait_ms=0, **fields):
        began = time.time()
        request = submission_pb2.SubmitRequest(batch=batch, admission_timeout_ms=wait_ms)
        receipt, answer = await self.send(request)
        if receipt:
            answer = {"code": "OK", "receipt": describe(receipt)}
        fingerprint = self.node.fingerprint(self.node.member, batch)
        self.node.note("submit", began=began, batch=fingerprint, size=len(batch.payload), **answer, **fields)
        return receipt, answer

    async def insist(self, batch, gives_up=lambda: False, wait_ms=0, **fields):
        """Repeats a batch until its fate is known. Gives the receipt, if there is one."""
        while True:
            receipt, answer = await self.attempt(batch, wait_ms, **fields)
            fields.pop("new", None)
            in_doubt = answer["code"] == "UNAVAILABLE" or not answer.get("reason")
            no_room = answer["code"] == "RESOURCE_EXHAUSTED"
            if receipt or not (in_doubt or (no_room and not gives_up())):
                return receipt
            await asyncio.sleep(max(answer.get("hint_ms", 0) / 1000, 0.5 if in_doubt else 0.01))


class Single(Submitter):
    async def send(self, request):
        try:
            return await self.node.submission.Submit(request, timeout=SILENCE_S), None
        except grpc.aio.AioRpcError as error:
            trailer = {key: value for key, value in error.trailing_metadata() or ()}
            return None, {
                "code": error.code().name,
                "reason": trailer.get("reason"),
                "hint_ms": int(trailer.get("retry-after-ms", 0)),
            }


class Pipelined(Submitter):
    _call = None

    async def send(self, request):
        if not self._call:
            self._requests, self._answers = asyncio.Queue(), {}
            self._call = self.node.submission.SubmitStream(self._drain(self._requests))
            self._reading = asyncio.create_task(self._read())
        call, answer = self._call, asyncio.Future()
        self._answers[request.batch.producer, request.batch.producer_sequence] = answer
        self._requests.put_nowait(request)
        if not (await asyncio.wait([answer], timeout=SILENCE_S))[0]:
            call.cancel()
            return None, {"code": "DEADLINE_EXCEEDED"}
        return answer.result()

    @staticmethod
    async def _drain(requests):
        while request := await requests.get():
            yield request

    async def _read(self):
        try:
            async for response in self._call:
                for outcome in response.outcomes:
                    self._answer(outcome)
        except grpc.aio.AioRpcError:
            pass
        finally:
            self._call = None
            self._requests.put_nowait(None)
            for answer in self._answers.values():
                answer.set_result((None, {"code": "UNAVAILABLE"}))

    def _answer(self, outcome):
        answer = self._answers.pop((outcome.producer, outcome.producer_sequence), None)
        if answer is None:
            self.node.note("stray_outcome", outcome=str(outcome))
        elif outcome.HasField("receipt"):
            answer.set_result((outcome.receipt, None))
        else:
            said = outcome.refusal
            code, hint = CODE_NAMES.get(said.code), said.retry_after_ms
            answer.set_result((None, {"code": code, "reason": said.reason, "hint_ms": hint}))
