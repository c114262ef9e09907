// Everything that the lab saw in a run. The judge needs nothing else, so a saved run can be judged again.
#pragma once

#include <cmath>
#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/time.h"
#include "lab/history/setup.h"

namespace tallyrun::lab {

// Since the load began. Steps of 10 us keep the records small, and reach to nearly six hours.
using Moment = std::chrono::duration<std::int32_t, std::ratio<1, 100'000>>;
inline constexpr Moment kNotYet = Moment::max();

constexpr Moment moment_of(Duration time) { return std::chrono::floor<Moment>(time); }

// A client reads a message some time after the node has sent it, so all that it knows is an interval.
struct Sighting {
  Moment absent{};      // the client looked, and the message was not there
  Moment at = kNotYet;  // the client had it
};

// An origin's offers are numbered from 0, in the order in which they fall due.
using Serial = std::uint32_t;

enum class Outcome : std::uint32_t { kUnknown, kSaved, kRefused };

struct Offer {
  Moment due{};
  Moment sent = kNotYet;  // for the first time
  Sighting answer;
  std::uint32_t bytes = 0;  // payload and signature
  Outcome outcome = Outcome::kUnknown;
  std::uint64_t tag = 0;                        // of its signature
  std::uint64_t incarnation = 0, sequence = 0;  // from the receipt
};

// Stands for a signature: all its words folded into one.
inline std::uint64_t tag_of(ByteView signature) {
  std::uint64_t tag = 0;
  for (Reader reader{signature}; reader.left() > 0;) tag ^= reader.fixed<std::uint64_t>();
  return tag;
}

// A delivery has room for only a part of the tag, and uses zero to say that the payload was wrong.
inline constexpr std::uint16_t kWrongPayload = 0;
constexpr std::uint16_t mark_of(std::uint64_t tag) { return static_cast<std::uint16_t>(tag % 0xffff + 1); }

// Streams count their batches from here.
inline constexpr std::uint64_t kFirstSequence = 1;
// The answer to a late retry may say only that the batch is saved.
inline constexpr std::uint64_t kSequenceForgotten = 0;

struct Delivery {
  Sighting seen;
  std::uint32_t sequence = 0;
  Serial serial = 0;
  std::uint16_t origin = 0;
  std::uint16_t mark = kWrongPayload;
};

// A tentative subscriber was told that it had read blocks of another history, and took them back.
struct Retraction {
  std::uint64_t readings_before = 0;  // of all streams
  std::uint32_t origin = 0, sequence_first = 0;
};

// A client at the origin asked for the batch's certificate.
struct Certification {
  Serial serial = 0;
  Moment at = kNotYet;
  std::string certificate;  // as it came
};

// From then on, the batch would have survived a power loss at its origin.
struct Durable {
  Serial serial = 0;
  Moment at{};
};

// A node died, hung, or gave an answer that the API does not allow.
struct Failure {
  Moment at{};
  std::string what;
};

// The part of its stream that a node's published plan moved between relays since the poll before.
struct PlanMove {
  Moment since{}, at{};
  float moved = 0;
};

// Running totals, taken about once a second and at both ends of the scored period.
struct Usage {
  Moment at{};
  float cpu_seconds = 0;
  std::uint64_t rss_peak = 0;
  std::uint64_t uplink_bytes = 0, downlink_bytes = 0;
};

// Deques, because growing a vector of millions would make a client late.
struct SiteHistory {
  bool recorded = true;             // false in a part of a history, if its clients ran elsewhere
  std::deque<Offer> offers;         // by serial
  std::deque<Delivery> deliveries;  // as its subscriber got them
  std::deque<Delivery> tentative;   // as its second subscriber did
  std::vector<Retraction> retractions;
  std::deque<Certification> certifications;
  bool disk_watched = false;
  std::vector<Durable> durable;
  std::vector<Failure> failures;
  std::vector<PlanMove> plan_moves;
  std::vector<Usage> usage;
  std::vector<std::uint64_t> disk_bytes;  // taken each second, at all sites together
};

// How much of some work was done more than 10 ms late.
struct Punctuality {
  std::uint64_t all = 0, late = 0;

  void count(Duration delay) { ++all, late += delay > 10ms ? 1 : 0; }
  double late_share() const { return all == 0 ? 0 : static_cast<double>(late) / static_cast<double>(all); }
  void operator+=(Punctuality other) { all += other.all, late += other.late; }
};

// When an event really took effect, and when it was undone.
struct Occurrence {
  Moment begin{}, end{};
};

// Machines differ more than commits do. NaN unless the lab ran the nodes itself.
struct Yardstick {
  // On all cores, just before the run.
  double signature_checks_per_s = NAN, memory_copy_gb_s = NAN;
  // In the scored period. What is not stolen by a hypervisor, idle, the nodes' or the lab's is the others'.
  double idle_cores = NAN, stolen_cores = NAN, lab_cores = NAN, others_cores = NAN;
};

struct History {
  Setup setup;
  std::string roster;  // as a file, to check certificates by
  std::vector<SiteHistory> sites;
  std::vector<Occurrence> events;  // one for each of the scenario's
  Punctuality emulator, clients;
  Yardstick yardstick;
  double start_unix_s = 0;  // on several machines: tells the parts of one run from another's
  Moment clock_error{};     // how far two sites' clocks may differ; zero on one machine
  std::string notes;        // a JSON object for the report, such as the nodes' own claims; never judged
};

}  // namespace tallyrun::lab
