#include "api/listener.h"

#include <fmt/core.h>
#include <grpc/support/cpu.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/security/server_credentials.h>
#include <netinet/tcp.h>

#include "net/address.h"
#include "rpc/tls.h"

// gRPC keeps an idle thread for each core of the machine, and has no setting for it. These take the place of
// its own functions. Our loops do the work, so nothing is lost.
unsigned gpr_cpu_num_cores() { return 1; }
unsigned gpr_cpu_current_cpu() { return 0; }

#include "base/try.h"

namespace tallyrun::api {
namespace {

absl::StatusOr<std::shared_ptr<grpc::ServerCredentials>> credentials_for(const Options& options) {
  const auto files = rpc::read_tls_files(options.tls_client_ca, options.tls_certificate, options.tls_key);
  TALLYRUN_TRY(files);
  if (!files->has_value()) {
    if (net::is_local(options.listen)) return grpc::InsecureServerCredentials();
    return absl::InvalidArgumentError(fmt::format(
        "the API may listen on {} only with tls_certificate, tls_key and tls_client_ca; or use 127.0.0.1",
        options.listen));
  }
  grpc::SslServerCredentialsOptions tls{GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY};
  tls.pem_root_certs = (*files)->pem_root_certs;
  tls.pem_key_cert_pairs.push_back({(*files)->pem_private_key, (*files)->pem_cert_chain});
  return grpc::SslServerCredentials(tls);
}

void bound_memory(grpc::ServerBuilder& builder, const Options& options) {
  // With room to spare, so that a batch that is somewhat too large gets our own clear answer.
  const std::size_t message_bytes = options.payload_bytes_max + (1 << 20);
  builder.SetMaxReceiveMessageSize(static_cast<int>(message_bytes));
  // Past this much in half-read messages, gRPC cancels calls.
  builder.SetResourceQuota(grpc::ResourceQuota{}.Resize(std::max(options.memory_bytes, 4 * message_bytes)));
  builder.AddChannelArgument(GRPC_ARG_MAX_CONCURRENT_STREAMS, 1024);
  // A small compressed message can be a huge one.
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_DEFLATE, false);
  builder.SetCompressionAlgorithmSupportStatus(GRPC_COMPRESS_GZIP, false);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 1);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, 4 << 20);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MAX_FRAME_SIZE, 1 << 20);
  // Frees what a client holds that has vanished without closing its connection.
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 120'000);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 60'000);
}

}  // namespace

absl::Status add_listener(grpc::ServerBuilder& builder, const Options& options, int* port) {
  const auto credentials = credentials_for(options);
  TALLYRUN_TRY(credentials);
  builder.AddListeningPort(options.listen, *credentials, port);
  // Otherwise two nodes could share a port without a word.
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  // Clients ping to learn that this machine has vanished. By default gRPC hangs up on them for it.
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS, 1'000);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  bound_memory(builder, options);
  return absl::OkStatus();
}

// gRPC shows nobody its sockets, so we look for those that listen on its port. Connections inherit from them.
void stop_pacing_loopback(int port) {
  constexpr std::string_view kUnpaced = "reno";
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd", ignored}) {
    const int descriptor = std::atoi(entry.path().filename().c_str());
    sockaddr_in6 address{};  // has its port where IPv4's has
    socklen_t size = sizeof address;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
        ntohs(address.sin6_port) == port)
      setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
  }
}

}  // namespace tallyrun::api
