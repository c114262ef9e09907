#include <fmt/core.h>
#include <google/protobuf/descriptor.pb.h>

#include "grpc/health/v1/health.grpc.pb.h"
#include "grpc/reflection/v1alpha/reflection.grpc.pb.h"
#include "tests/api/fixture.h"

namespace tallyrun::tests {
namespace {

// Opens a call of any kind, and sends nothing.
bool is_denied(const client::Node& node, const std::string& path) {
  using Empty = v1::CommitResponse;
  grpc::ClientContext context;
  const std::unique_ptr<grpc::ClientReaderWriter<Empty, Empty>> call{
      grpc::internal::ClientReaderWriterFactory<Empty, Empty>::Create(
          node.channel().get(), {path.c_str(), grpc::internal::RpcMethod::BIDI_STREAMING}, &context)};
  call->WritesDone();
  return call->Finish().error_code() == grpc::StatusCode::PERMISSION_DENIED;
}

class Access : public Nodes {
 protected:
  // NAME.crt and NAME.key, signed by `authority`, or by itself.
  void certify(const std::string& name, const std::string& authority = {}) {
    const std::string issuer = authority.empty() ? "" : fmt::format("-CA {0}.crt -CAkey {0}.key", authority);
    const Ran made = shell(fmt::format(
        "cd {0} && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={1} "
        "-addext subjectAltName=IP:127.0.0.1 -keyout {1}.key -out {1}.crt {2}",
        directory().string(), name, issuer));
    ASSERT_EQ(made.exit_code, 0) << made.output;
  }
  client::Node client_named(const std::string& name) {
    return must(client::Node::at({member(0).config.api_listen, directory() / "authority.crt",
                                  directory() / (name + ".crt"), directory() / (name + ".key")}));
  }
};

TEST_F(Access, WithTlsLetsInOnlyCertifiedClients) {
  network_.emplace(1);
  certify("authority");
  certify("node", "authority");
  certify("client", "authority");
  certify("stranger");
  network_->configure(0, [&](node::Config& config) {
    config.tls_client_ca = directory() / "authority.crt";
    config.tls_certificate = directory() / "node.crt";
    config.tls_key = directory() / "node.key";
  });
  start(0);
  const auto status_as = [&](const std::string& name) { return client_named(name).status().status(); };
  EXPECT_TRUE(eventually([&] { return status_as("client").ok(); }));
  EXPECT_TRUE(absl::IsUnavailable(status_as("stranger")));
  EXPECT_TRUE(absl::IsUnavailable(client(0).status().status()));
}

TEST_F(Access, EachRoleOpensItsOwnCallsAndNoOthers) {
  network_.emplace(1);
  certify("authority");
  for (const char* name : {"node", "submitter", "reader", "operator", "guest"}) certify(name, "authority");
  network_->configure(0, [&](node::Config& config) {
    config.tls_client_ca = directory() / "authority.crt";
    config.tls_certificate = directory() / "node.crt";
    config.tls_key = directory() / "node.key";
    config.submitters = {"submitter"};
    config.readers = {"reader"};
    config.operators = {"operator"};
  });
  start(0);
  ASSERT_TRUE(eventually([&] { return client_named("guest").status().ok(); }));

  const std::map<std::string, std::string> role_of{{"Submission/Describe", "submitter"},
                                                   {"Submission/Submit", "submitter"},
                                                   {"Submission/SubmitStream", "submitter"},
                                                   {"Submission/Await", "submitter"},
                                                   {"Delivery/Subscribe", "reader"},
                                                   {"Delivery/Fetch", "reader"},
                                                   {"Delivery/Commit", "reader"},
                                                   {"Delivery/ListConsumers", "reader"},
                                                   {"Delivery/RemoveConsumer", "operator"},
                                                   {"Operation/WaiveMembers", "operator"},
                                                   {"Operation/ApplyRoster", "operator"},
                                                   {"Operation/GetRoster", "operator"},
                                                   {"Operation/GetCheckpoint", "operator"}};
  for (const std::string name : {"submitter", "reader", "operator", "guest"}) {
    const client::Node node = client_named(name);
    for (const auto& [method, role] : role_of) {
      EXPECT_EQ(is_denied(node, "/tallyrun.v1." + method), name != role) << name << " calls " << method;
    }
  }
  EXPECT_TRUE(absl::IsPermissionDenied(client::Subscriber(client_named("guest"), {}).next().status()));
}

TEST_F(Access, HealthFollowsTheMajority) {
  using grpc::health::v1::HealthCheckResponse;
  start_network(2);
  grpc::health::v1::Health::Stub health{client(0).channel()};
  grpc::ClientContext check, watch;
  HealthCheckResponse response;
  ASSERT_TRUE(health.Check(&check, {}, &response).ok());
  EXPECT_EQ(response.status(), HealthCheckResponse::SERVING);

  const auto changes = health.Watch(&watch, {});
  ASSERT_TRUE(changes->Read(&response));
  EXPECT_EQ(response.status(), HealthCheckResponse::SERVING);
  kill(1);
  ASSERT_TRUE(changes->Read(&response));
  EXPECT_EQ(response.status(), HealthCheckResponse::NOT_SERVING);
  watch.TryCancel();
}

TEST_F(Access, ReflectionDescribesEveryServiceThatItLists) {
  namespace reflection = grpc::reflection::v1alpha;
  start_network(1);
  grpc::ClientContext context;
  const auto stream = reflection::ServerReflection::Stub{client(0).channel()}.ServerReflectionInfo(&context);
  reflection::ServerReflectionRequest request;
  reflection::ServerReflectionResponse list, files;
  request.set_list_services("");
  ASSERT_TRUE(stream->Write(request) && stream->Read(&list));
  EXPECT_EQ(list.list_services_response().service_size(), 6);

  for (const reflection::ServiceResponse& service : list.list_services_response().service()) {
    request.set_file_containing_symbol(service.name());
    ASSERT_TRUE(stream->Write(request) && stream->Read(&files));
    ASSERT_TRUE(files.has_file_descriptor_response()) << service.name();
    google::protobuf::FileDescriptorProto file;
    ASSERT_TRUE(file.ParseFromString(files.file_descriptor_response().file_descriptor_proto(0)));
    EXPECT_EQ(file.package() + "." + file.service(0).name(), service.name());
  }
  stream->WritesDone();
  EXPECT_TRUE(stream->Finish().ok());
}

}  // namespace
}  // namespace tallyrun::tests
