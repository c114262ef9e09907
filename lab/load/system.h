// A system under test: one process a site, and the protocol of its clients.
#pragma once

#include <filesystem>
#include <map>

#include "absl/status/statusor.h"
#include "lab/load/auditor.h"
#include "lab/load/conversation.h"
#include "lab/load/producer.h"
#include "lab/load/subscriber.h"

namespace tallyrun::lab {

// Where a network is to be laid out. The lab makes the folders, and removes them afterwards.
struct Grounds {
  std::filesystem::path disk, memory;  // `memory` is on the disk too if there is no room for it
  std::vector<std::string> hosts;      // each site's IP address
};

struct Installation {
  std::vector<std::string> command;
  std::optional<std::filesystem::path> upgrade;  // the program for every start after the first
  // What `power_loss`, `wipe` and `rollback` act on. The first holds the site's own saved batches.
  std::vector<std::filesystem::path> data;
  std::filesystem::path in_memory;  // a file that a `power_loss` takes with it
  std::string client_address;       // IP:port, as seen from inside the site
  std::size_t tcp_window = 0;       // bytes that a connection may have in flight; zero for the default

  // For a `failover`. The second node has another address, but takes the first's folders and clients.
  struct Failover {
    std::vector<std::string> second_command, first_command;
    std::vector<std::filesystem::path> first_data;  // where the first finds its `data` when it returns
  };
  std::optional<Failover> failover;
};

// What a node says of itself.
struct Claims {
  bool ready = false;                             // to be given load
  std::map<std::size_t, double> relay_shares;     // the parts of its stream, by the site that fans them out
  std::map<std::string, std::uint64_t> counters;  // running totals
  std::string json;                               // for a summary, or in full
};

// Lets another thread put a question to an observer.
class Inquiry {
 public:
  virtual ~Inquiry() = default;

  enum class Depth { kBrief, kSummary, kFull };
  // Gives each question once.
  virtual std::optional<Depth> question() = 0;
  virtual void answer(Claims claims) = 0;
};

class System {
 public:
  virtual ~System() = default;

  // Writes every site's keys and configuration.
  virtual absl::StatusOr<std::vector<Installation>> install(const scenario::Scenario& scenario,
                                                            const Grounds& grounds) = 0;
  // For the report: where the data are, and what the system does not promise.
  virtual std::string storage() const = 0;

  // Each is called once a site, and the opener once a connection, so it can keep a cursor between them.
  virtual Opener produce(std::size_t site, Producer& producer) = 0;
  virtual Opener subscribe(std::size_t site, Subscriber& subscriber) = 0;
  // A node that stops answering this has hung.
  virtual Opener observe(std::size_t site, Inquiry& inquiry) = 0;

  // Only for a system that has certificates.
  virtual Opener certify(Auditor&) { return {}; }
  virtual std::string roster() const { return {}; }
};

}  // namespace tallyrun::lab
