// One simulated network of members, with their clients, and the oracle that watches them.
#pragma once

#include "sim/fault/adversary/saboteur.h"
#include "sim/fault/committed_client.h"
#include "sim/fault/machine.h"
#include "sim/fault/oracle/commits.h"
#include "sim/fault/oracle/oracle.h"
#include "sim/fault/oracle/rescues.h"
#include "sim/fault/ordered_client.h"
#include "sim/fault/producer.h"
#include "sim/fault/registry.h"
#include "sim/fault/setup.h"
#include "sim/fault/subscriber.h"
#include "sim/fault/trace.h"

namespace tallyrun::sim::fault {

// Far more than any recovery should take. It tells "stuck" from "slow", and is no measure of speed.
inline constexpr Duration kPatience = 120s;

struct World {
  // The founders start at once, each with producers that have nothing to say yet, and with subscribers.
  World(Setup setup, Dice dice, Detail detail);
  ~World();

  // Starts a member's machine and its clients.
  void open(MemberId member);
  Machine& machine(MemberId member) { return machines.at(index_of(member)); }
  // The members of the newest roster.
  std::vector<MemberId> members() const;
  // Those of them that are up, without the liars.
  std::vector<MemberId> running();
  // What a machine has sent, on its way through the saboteur to the network.
  void transmit(Datagram datagram);
  void deliver(const Datagram& datagram);

  void run_for(Duration length);
  // Runs until `lacking` says nothing, and fails the run with what it last said if that takes too long.
  void expect_soon(std::string_view promise, const std::function<std::string()>& lacking);

  // Counted, and not timed, so that a seed has the same verdict on any host. The median seed has 80,000,
  // and the longest of 2,000 has 2.7 million.
  std::uint64_t events_max = 50'000'000;
  Setup setup;
  Dice dice;
  Timeline timeline;
  Trace trace;
  Registry registry;
  Network network;
  Chronicle chronicle;
  Oracle oracle{*this};
  CommitOracle commits{*this};
  RescueOracle rescues{*this};
  OrderOracle order{*this};
  Saboteur saboteur;
  // For a check that listens in for a while.
  struct {
    Network::Receiver on_departure, on_arrival;
  } wiretap;
  std::deque<Machine> machines;
  std::deque<Producer> producers;
  std::deque<Subscriber> subscribers;
  std::deque<CommittedClient> committed_clients;
  std::deque<OrderedClient> ordered_clients;
};

}  // namespace tallyrun::sim::fault
