"""The Python client's choice among a member's nodes, in simulated time."""

import unittest

from tallyrun.choice import Choice
from tallyrun.v1.monitoring_pb2 import NodeStatus


def saying(state, network=b"ours", member=0):
    name = f"node{member}"
    return NodeStatus(state=state, ready=state == "serving", network=network, member=member, member_name=name)


def begun_at_the_first():
    choice = Choice(["first:7401", "second:7401"])
    choice.on_answer(0, saying("serving"), 0)
    choice.on_unreachable(1, 0)
    choice.is_in_use = True
    return choice


class ChoiceOfTwo(unittest.TestCase):
    def test_leaves_a_node_that_is_cut_off_once_the_other_is_in_service(self):
        choice = begun_at_the_first()
        self.assertFalse(choice.is_worth_asking(1, 0))
        choice.on_answer(0, saying("no_majority"), 1)
        for now, (state, chosen) in enumerate([("standby", 0), ("recovering", 0), ("network_busy", 1)], 2):
            self.assertTrue(choice.is_worth_asking(1, now))
            choice.on_answer(1, saying(state), now)
            self.assertEqual(choice.chosen, chosen, state)

    def test_leaves_a_full_node_that_is_cut_off_for_another_that_is_full(self):
        choice, cut_off = begun_at_the_first(), saying("disk_full")
        cut_off.not_committing.append(0)
        choice.on_answer(0, cut_off, 1)
        choice.on_answer(1, saying("disk_full"), 1)
        self.assertEqual(choice.chosen, 1)

    def test_leaves_a_slow_node_only_for_one_that_is_ready(self):
        choice = begun_at_the_first()
        for now, (state, chosen) in enumerate([("standby", 0), ("starting", 0), ("disk_full", 0), ("serving", 1)], 5):
            self.assertTrue(choice.is_worth_asking(1, now))
            choice.on_answer(1, saying(state), now)
            self.assertEqual(choice.chosen, chosen, state)

    def test_goes_back_after_a_restart(self):
        choice = begun_at_the_first()
        choice.on_unreachable(0, 1)
        choice.on_answer(1, saying("starting"), 1)
        choice.on_answer(0, saying("serving"), 2)
        self.assertEqual(choice.chosen, 0)

    def test_does_not_begin_with_nodes_of_two_networks(self):
        choice = Choice(["first:7401", "second:7401"])
        choice.on_answer(0, saying("serving"), 0)
        choice.on_answer(1, saying("serving", b"theirs"), 0)
        self.assertIn("second:7401 as node0 of another network", choice.failure)

    def test_keeps_away_from_a_stranger_that_appears_later(self):
        choice = begun_at_the_first()
        choice.on_unreachable(0, 1)
        for stranger in saying("serving", b"theirs"), saying("serving", member=1):
            choice.on_answer(1, stranger, 2)
            self.assertEqual((choice.chosen, choice.failure), (0, ""))

    def test_follows_to_a_node_of_an_earlier_release(self):
        choice = begun_at_the_first()
        choice.on_answer(1, saying("serving", b""), 5)
        self.assertEqual(choice.chosen, 1)


if __name__ == "__main__":
    unittest.main()
