// The C++ side of tools/bench-records. It sends the lines of a file round and round as records, reads them at
// another member, compares each, and prints the seconds from the first sent to the last read.
#include <fstream>
#include <future>
#include <iostream>

#include "clients/cpp/record_producer.h"
#include "clients/cpp/record_reader.h"

namespace tallyrun::client {
namespace {

using Lines = std::vector<std::string>;

void send_all(Producer& producer, Compression compression, const Lines& lines, std::size_t count) {
  std::size_t receipts = 0;
  RecordProducer records{producer, {.compression = compression}};
  for (std::size_t index = 0; index < count; ++index)
    records.send(lines[index % lines.size()], [&](const auto& receipt) { receipts += receipt.ok(); });
  TALLYRUN_CHECK(records.flush().ok() && receipts == count);
}

void read_all(const Node& node, const Lines& lines, std::size_t count) {
  Subscriber subscriber{node, {}};
  RecordReader reader{subscriber, [](const Record&, const absl::Status& why) { TALLYRUN_CHECK(why.ok()); }};
  for (std::size_t index = 0; index < count; ++index)
    TALLYRUN_CHECK(as_text(reader.next().value().payload.view()) == lines[index % lines.size()]);
}

}  // namespace
}  // namespace tallyrun::client

int main(int argc, char** argv) {
  using namespace tallyrun;
  using namespace tallyrun::client;
  if (argc != 7) {
    std::cerr << "usage: tallyrun-records-bench NODE KEY OTHER_NODE FILE COUNT none|zstd\n";
    return 1;
  }
  const auto producer = Producer::open(Node::at({argv[1]}).value(), ledger::read_key_file(argv[2]).value());
  const Node other = Node::at({argv[3]}).value();
  Lines lines;
  std::ifstream file{argv[4]};
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  TALLYRUN_CHECK(!lines.empty());
  const std::size_t count = std::stoul(argv[5]);
  const Compression compression = argv[6] == std::string{"zstd"} ? Compression::kZstd : Compression::kNone;

  const Instant start = Instant::clock::now();
  auto reading = std::async(std::launch::async, [&] { read_all(other, lines, count); });
  send_all(*producer.value(), compression, lines, count);
  reading.get();
  std::cout << to_seconds(Instant::clock::now() - start) << '\n';
}
