// api_load PROGRAM BATCH_BYTES BATCHES SUBSCRIBERS [LINGER_MS] [BATCHES_A_SECOND]
// One node on memory-backed disks takes pre-signed batches in, and streams them to subscribers that do not
// parse.
#include <fmt/core.h>
#include <grpcpp/generic/generic_stub.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "clients/cpp/node.h"
#include "node/layout.h"
#include "node/process.h"
#include "rpc/convert.h"

using namespace tallyrun;

// Seconds of CPU by thread name.
std::map<std::string, double> cpu_of(int process) {
  std::map<std::string, double> seconds;
  for (const auto& task : std::filesystem::directory_iterator{fmt::format("/proc/{}/task", process)}) {
    std::string name;
    double nanoseconds = 0;
    std::ifstream{task.path() / "comm"} >> name;
    std::ifstream{task.path() / "schedstat"} >> nanoseconds;
    seconds[name] += nanoseconds / 1e9;
  }
  return seconds;
}

int main(int count, char** words) {
  const std::size_t bytes = std::stoul(words[2]), batches = std::stoul(words[3]),
                    readers = std::stoul(words[4]);
  const double pace = count > 6 ? std::stod(words[6]) : 1e9;
  const std::string directory = fmt::format("/dev/shm/api-load-{}", getpid());
  auto plans = node::plan_on_loopback(1).value();
  plans[0].config.uplink = plans[0].config.downlink = Rate::megabits(count > 6 ? 200 : 10'000);
  const auto member = node::lay_out_network(directory, plans).value().members[0];
  node::Process process{{words[1], "node", "--config", member.config_file}, "/dev/stderr"};
  const auto connect = [&] { return client::Node::at({member.config.api_listen}).value(); };
  while (!connect().status().value_or(v1::NodeStatus{}).ready()) std::this_thread::sleep_for(50ms);

  const v1::Identity identity = connect().describe().value();
  const auto key = ledger::read_key_file(member.producer_key).value();
  ledger::NetworkId network;
  TALLYRUN_CHECK(rpc::copy_exactly(identity.network(), network));
  const Slice payload = Slice::adopt(Bytes(bytes, 7));
  std::vector<v1::SubmitRequest> requests(batches);
  for (std::size_t index = 0; index < batches; ++index) {
    const ledger::Batch batch{ledger::ProducerId{identity.producers(0).id()}, index + 1, {}, payload};
    *requests[index].mutable_batch() =
        rpc::to_message(ledger::sign_batch(network, member.id, batch, key).batch);
    requests[index].set_admission_timeout_ms(60'000);
  }

  const auto before = cpu_of(process.id());
  const Instant start = Instant::clock::now();
  std::atomic<std::size_t> saved = 0, answered = 0, messages = 0;
  double saving_seconds = 0;
  {
    std::vector<std::jthread> threads;
    for (std::size_t reader = 0; reader < readers; ++reader) {
      threads.emplace_back([&] {
        grpc::ClientContext context;
        v1::SubscribeRequest request;
        request.set_linger_ms(count > 5 ? std::stoul(words[5]) : 0);
        const auto node = connect();
        const grpc::internal::RpcMethod method{"/tallyrun.v1.Delivery/Subscribe",
                                               grpc::internal::RpcMethod::SERVER_STREAMING};
        const std::unique_ptr<grpc::ClientReader<grpc::ByteBuffer>> stream{
            grpc::internal::ClientReaderFactory<grpc::ByteBuffer>::Create(node.channel().get(), method,
                                                                          &context, request)};
        grpc::ByteBuffer response;
        for (std::size_t read = 0; read < batches * (bytes + 70) && stream->Read(&response); ++messages)
          read += response.Length();
        context.TryCancel();
      });
    }
    grpc::ClientContext context;
    const auto node = connect();
    const auto stream = v1::Submission::Stub{node.channel()}.SubmitStream(&context);
    threads.emplace_back([&] {
      for (std::size_t index = 0; index < batches; ++index) {
        std::this_thread::sleep_until(start + from_seconds(index / pace));
        while ((index - answered) * (bytes + 2048) > 40'000'000) std::this_thread::sleep_for(200us);
        stream->Write(requests[index]);
      }
    });
    for (v1::SubmitResponse response; answered < batches && stream->Read(&response);) {
      for (const auto& outcome : response.outcomes()) ++answered, saved += outcome.has_receipt();
    }
    saving_seconds = to_seconds(Instant::clock::now() - start);
    if (saved < batches) process.signal(9);
    threads.clear();
    context.TryCancel();
  }
  const double seconds = to_seconds(Instant::clock::now() - start);
  fmt::print("saved {} at {:.0f}/s, in {:.0f} MB/s, out {:.0f} MB/s in {} responses; cores:", saved.load(),
             saved / saving_seconds, saved * bytes / saving_seconds / 1e6,
             readers * saved * bytes / seconds / 1e6, messages.load());
  for (const auto& [name, used] : cpu_of(process.id())) {
    const double cores = (used - (before.contains(name) ? before.at(name) : 0)) / seconds;
    if (cores > 0.002) fmt::print(" {} {:.3f}", name, cores);
  }
  fmt::print("\n");
  std::filesystem::remove_all(directory);
}
