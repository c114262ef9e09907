// Producers and subscribers that keep a network busy, remember every answer, and check them all at the end.
#pragma once

#include <list>
#include <thread>

#include "clients/cpp/producer.h"
#include "clients/cpp/subscriber.h"
#include "tests/network.h"

namespace tallyrun::tests {

class Load {
 public:
  // A producer and a subscriber at every member, or at the first so many.
  explicit Load(const Network& network, std::size_t members = SIZE_MAX);
  ~Load();

  void produce_at(std::size_t member, const std::filesystem::path& key_file);
  // One batch more, by that member's first producer. Does not wait for the receipt.
  void save_at(std::size_t member, const std::string& payload);
  void subscribe_at(std::size_t member);
  // Waits until every batch of that member's producers is answered, and offers no more.
  void stop_producing_at(std::size_t member);
  // That member is about to leave. Its producers go on until it says that it has halted.
  void produce_until_halted_at(std::size_t member);
  // What it has read so far is still checked.
  void stop_subscribing_at(std::size_t member);

  // Waits until every producer, but for that of `except`, has saved more batches, and every subscriber but
  // that one's has read them.
  [[nodiscard]] bool flows(std::optional<std::size_t> except = {});
  // Stops producing. Every batch must have a receipt, and every subscriber must read exactly the receipted
  // batches, each once, in the place that its receipt names.
  void finish_and_check();

 private:
  // By sequence: the digest of each payload.
  using Stream = std::map<ledger::Sequence, ledger::Digest>;

  struct Writer {
    std::size_t member = 0;
    MemberId origin{};
    std::size_t unanswered = 0;
    std::size_t saved = 0;
    bool stopping = false, may_halt = false;
    std::unique_ptr<client::Producer> producer;
    std::jthread thread;
  };
  struct Reader {
    std::size_t member = 0;
    bool stopped = false;
    std::map<MemberId, Stream> streams;
    std::unique_ptr<client::Subscriber> subscriber;
    std::jthread thread;
  };

  void write(Writer& writer, std::uint64_t seed);
  void submit(Writer& writer, const std::string& payload);
  void read(Reader& reader);
  // Evaluates `left` under the lock.
  bool counts_down_locked(const std::function<std::size_t()>& left);
  bool all_have_read_the_saved(std::optional<std::size_t> except);

  const Network& network_;
  std::mutex mutex_;
  std::map<MemberId, Stream> saved_;
  std::list<Writer> writers_;
  std::list<Reader> readers_;
};

}  // namespace tallyrun::tests
