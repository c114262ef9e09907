"""What a client can make a node hold grows with the number of members."""

import unittest

import grpc
from network import PATIENCE, eventually, lay_out
from tallyrun.v1.delivery_pb2 import SubscribeRequest


class ManyMembers(unittest.TestCase):
    def test_subscriptions_beyond_its_memory_are_refused(self):
        member = lay_out(self, 300)[0]
        member.config.write_text(member.config.read_text() + '[resources]\nmemory = "256 MB"\n')
        member.start()
        channel = self.enterContext(grpc.insecure_channel(member.address))
        subscribe = channel.unary_stream("/tallyrun.v1.Delivery/Subscribe", SubscribeRequest.SerializeToString)
        request = SubscribeRequest(mode="MODE_TENTATIVE")
        calls = [subscribe(request, timeout=2 * PATIENCE, wait_for_ready=True) for _ in range(250)]
        eventually(lambda: sum(call.is_active() for call in calls) <= 206)
        self.assertIn("too many subscriptions", next(call for call in calls if call.done()).details())


if __name__ == "__main__":
    unittest.main()
