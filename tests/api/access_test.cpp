#include <fmt/core.h>
#include <google/protobuf/descriptor.pb.h>
#include <openssl/ssl.h>

#include <deque>

#include "grpc/health/v1/health.grpc.pb.h"
#include "grpc/reflection/v1alpha/reflection.grpc.pb.h"
#include "tests/api/fixture.h"
#include "tests/api/raw_connection.h"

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
  // One node, and the clients "ledger" and "guest".
  void start_with_tls(const std::function<void(node::Config&)>& adjust) {
    network_.emplace(1);
    certify("authority");
    for (const char* name : {"node", "ledger", "guest"}) certify(name, "authority");
    network_->configure(0, [&](node::Config& config) {
      config.tls_client_ca = directory() / "authority.crt";
      config.tls_certificate = directory() / "node.crt";
      config.tls_key = directory() / "node.key";
      adjust(config);
    });
    start(0);
    ASSERT_TRUE(
        eventually([&] { return client_named("guest").status().value_or(v1::NodeStatus{}).ready(); }));
  }
  void reload(const std::function<void(node::Config&)>& change, const std::string& logged) {
    network_->configure(0, change);
    process(0).signal(SIGHUP);
    EXPECT_TRUE(eventually([&] { return network_->log(0).find(logged) != std::string::npos; })) << logged;
  }
};

TEST_F(Access, WithoutTlsServesNoOtherUserOfTheMachine) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can run a command as another user";
  start_network(1);
  ASSERT_EQ(command(0, "submit secret").exit_code, 0);
  // The program may lie in a folder that only root can enter.
  const auto as_nobody = [&](const std::string& arguments) {
    return shell(fmt::format("setpriv --reuid 65534 --regid 65534 --clear-groups /dev/fd/9 {} --node {} 9<{}",
                             arguments, member(0).config.api_listen, TALLYRUN_PROGRAM));
  };
  for (const char* arguments : {"tail --count 1", "declare-current", "consumer remove ledger"}) {
    const Ran ran = as_nobody(arguments);
    EXPECT_NE(ran.exit_code, 0) << arguments;
    EXPECT_THAT(ran.output, testing::HasSubstr("user 65534 also stands for all")) << arguments;
    EXPECT_THAT(ran.output, testing::Not(testing::HasSubstr("secret")));
  }
  EXPECT_EQ(as_nobody("status").exit_code, 0);
}

TEST_F(Access, AConsumerIsMovedOnlyByItsMakerAndByOperators) {
  start_with_tls([](node::Config& config) {
    config.readers = {"ledger", "guest", "admin"};
    config.operators = {"admin"};
  });
  certify("admin", "authority");
  ASSERT_TRUE(client_named("ledger").commit("books", {}).ok());
  kill(0);
  start(0);
  ASSERT_TRUE(eventually([&] { return client_named("admin").commit("books", {}).ok(); }));

  EXPECT_EQ(client_named("guest").commit("books", {}),
            absl::PermissionDeniedError(R"(the consumer 'books' belongs to "ledger")"));
  v1::SubscribeRequest request;
  request.set_consumer("books");
  grpc::ClientContext context;
  const auto reader = v1::Delivery::Stub{client_named("guest").channel()}.Subscribe(&context, request);
  v1::SubscribeResponse response;
  ASSERT_FALSE(reader->Read(&response));
  EXPECT_EQ(reader->Finish().error_code(), grpc::StatusCode::PERMISSION_DENIED);

  EXPECT_TRUE(client_named("ledger").commit("books", {}).ok());
  EXPECT_TRUE(client_named("guest").commit("notes", {}).ok());
}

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
                                                   {"Audit/Seek", "reader"},
                                                   {"Audit/FetchBlocks", "reader"},
                                                   {"Cuts/GetCut", "reader"},
                                                   {"Cuts/HoldsCut", "reader"},
                                                   {"Cuts/ReadCut", "reader"},
                                                   {"Cuts/Prove", "reader"},
                                                   {"Delivery/RemoveConsumer", "operator"},
                                                   {"Operation/DeclareCurrent", "operator"},
                                                   {"Operation/ApplyRoster", "operator"},
                                                   {"Operation/GetRoster", "operator"},
                                                   {"Operation/GetCheckpoint", "operator"},
                                                   {"Operation/GetPosition", "operator"},
                                                   {"Operation/CompareCopies", "operator"}};
  for (const std::string name : {"submitter", "reader", "operator", "guest"}) {
    const client::Node node = client_named(name);
    for (const auto& [method, role] : role_of) {
      const bool may = name == role || (name == "operator" && method == "Delivery/ListConsumers");
      EXPECT_EQ(is_denied(node, "/tallyrun.v1." + method), !may) << name << " calls " << method;
    }
  }
  EXPECT_TRUE(absl::IsPermissionDenied(client::Subscriber(client_named("guest"), {}).next().status()));
}

TEST_F(Access, WithTlsAClientHasNoRoleUnlessTheConfigurationGivesIt) {
  const auto may_call = [this](const char* name, const std::string& method) {
    return !is_denied(client_named(name), "/tallyrun.v1." + method);
  };
  start_with_tls([](node::Config& config) { config.readers = {"ledger"}; });
  ASSERT_TRUE(may_call("ledger", "Delivery/Fetch"));

  reload([](node::Config& config) { config.readers.clear(); }, "access_reloaded");
  for (const char* method : {"Submission/Submit", "Delivery/Fetch", "Operation/DeclareCurrent"})
    EXPECT_FALSE(may_call("ledger", method)) << method;
  EXPECT_THAT(command(0, "doctor").output, testing::HasSubstr("name them in api.submitters"));

  reload([](node::Config& config) { config.readers = {"*"}; }, "access_reloaded");
  EXPECT_TRUE(eventually([&] { return may_call("guest", "Delivery/Fetch"); }));
  EXPECT_FALSE(may_call("guest", "Operation/DeclareCurrent"));
}

TEST_F(Access, WithTlsCarriesBatchesOfEverySizeBothWays) {
  start_with_tls([](node::Config& config) { config.submitters = config.readers = {"ledger"}; });
  const auto sender = must(client::Producer::open(
      client_named("ledger"), must(ledger::read_key_file(member(0).producer_key)), {.patience = 2min}));
  std::vector<std::string> payloads;
  for (std::size_t size = 1; size <= 16 << 20; size *= 2) {
    std::string& payload = payloads.emplace_back(size, 0);
    for (std::size_t index = 0; index < size; ++index) payload[index] = static_cast<char>(index % 251);
    ASSERT_TRUE(sender->save(payload).ok());
  }
  client::Subscriber subscriber{client_named("ledger"), {}};
  EXPECT_TRUE(read_payloads(subscriber, payloads.size()) == payloads);
}

// A client that is OpenSSL itself, and may say more in its handshakes than gRPC would.
class Handshakes : public Access {
 protected:
  void SetUp() override {
    start_with_tls([](node::Config&) {});
    ASSERT_EQ(
        SSL_CTX_use_certificate_file(context_.get(), (directory() / "guest.crt").c_str(), SSL_FILETYPE_PEM),
        1);
    ASSERT_EQ(
        SSL_CTX_use_PrivateKey_file(context_.get(), (directory() / "guest.key").c_str(), SSL_FILETYPE_PEM),
        1);
  }
  // Keeps the connection. Whether the node has spoken through it.
  bool connects() {
    SSL* const ssl = connections_.emplace_back(SSL_new(context_.get()), SSL_free).get();
    BIO* const socket = BIO_new_connect(member(0).config.api_listen.c_str());
    SSL_set_bio(ssl, socket, socket);
    char first = 0;
    return SSL_connect(ssl) == 1 && SSL_read(ssl, &first, 1) == 1;
  }

  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_client_method()),
                                                                   SSL_CTX_free};
  std::vector<std::unique_ptr<SSL, decltype(&SSL_free)>> connections_;
};

TEST_F(Handshakes, MayNameAFewAuthoritiesButNotThousands) {
  SSL_CTX_set0_CA_list(context_.get(), SSL_load_client_CA_file((directory() / "authority.crt").c_str()));
  EXPECT_TRUE(connects());
  STACK_OF(X509_NAME)* const names = sk_X509_NAME_new_null();
  for (int count = 0; count < 15'000; ++count) sk_X509_NAME_push(names, X509_NAME_new());
  SSL_CTX_set0_CA_list(context_.get(), names);
  EXPECT_FALSE(connects());
}

TEST_F(Handshakes, LeaveNothingOfNeedlessCertificatesBehind) {
  X509* const junk = X509_dup(SSL_CTX_get0_certificate(context_.get()));
  for (int count = 0; count < 2500; ++count) {
    X509_NAME_add_entry_by_txt(X509_get_subject_name(junk), "O", MBSTRING_ASC, as_bytes("x").data(), 1, -1,
                               0);
  }
  ASSERT_GT(X509_sign(junk, SSL_CTX_get0_privatekey(context_.get()), EVP_sha256()), 0);
  ASSERT_EQ(SSL_CTX_add0_chain_cert(context_.get(), junk), 1);
  for (int count = 0; count < 200; ++count) ASSERT_TRUE(connects());
#ifndef TALLYRUN_SANITIZED  // a sanitizer holds on to freed memory
  EXPECT_LT(peak_memory_of(process(0)), 80'000'000);
#endif
}

TEST_F(Access, ThroughAUnixSocketAlsoAfterAKill) {
  network_.emplace(1);
  network_->configure(
      0, [&](node::Config& config) { config.api_listen = "unix:" + (directory() / "api").string(); });
  for (int run = 0; run < 2; ++run) {
    start(0);
    EXPECT_TRUE(network_->becomes_ready(0));
    kill(0);
  }
}

TEST_F(Access, StrangersWhoHoldEveryPlaceKeepNoCertifiedClientOut) {
  start_with_tls([](node::Config&) {});
  // Each has begun a handshake, and goes no further.
  std::deque<RawSocket> strangers;
  for (int count = 0; count < 700; ++count)
    strangers.emplace_back(member(0).config.api_listen).send("\x16\x03\x01");
  EXPECT_TRUE(eventually([&] { return client_named("ledger").status().ok(); }));
  EXPECT_LT(descriptors_of(process(0)), 200U);
}

TEST_F(Access, AClientThatTakesAllItsSlotsLeavesSomeToOthers) {
  start_with_tls([](node::Config&) {});
  grpc::health::v1::Health::Stub greedy{client_named("guest").channel()},
      other{client_named("ledger").channel()};
  std::deque<grpc::ClientContext> contexts;
  std::vector<std::unique_ptr<grpc::ClientReader<grpc::health::v1::HealthCheckResponse>>> watches;
  grpc::health::v1::HealthCheckResponse response;
  while (watches.emplace_back(greedy.Watch(&contexts.emplace_back(), {}))->Read(&response)) continue;
  EXPECT_TRUE(watches.emplace_back(other.Watch(&contexts.emplace_back(), {}))->Read(&response));
}

TEST_F(Access, ClientsWithoutARoleLeaveSomeSlotsToThoseWithOne) {
  start_with_tls([](node::Config& config) { config.readers = {"ledger"}; });
  certify("visitor", "authority");
  std::deque<grpc::health::v1::Health::Stub> stubs;
  std::deque<grpc::ClientContext> contexts;
  std::vector<std::unique_ptr<grpc::ClientReader<grpc::health::v1::HealthCheckResponse>>> watches;
  const auto watch = [&] {
    grpc::health::v1::HealthCheckResponse response;
    return watches.emplace_back(stubs.back().Watch(&contexts.emplace_back(), {}))->Read(&response);
  };
  for (const char* name : {"guest", "visitor"}) {
    stubs.emplace_back(client_named(name).channel());
    ASSERT_TRUE(watch());
    while (watch()) continue;
  }
  stubs.emplace_back(client_named("ledger").channel());
  EXPECT_TRUE(watch());
}

TEST_F(Access, AReloadGivesAndTakesRolesAlsoOfOpenCalls) {
  start_with_tls([](node::Config& config) { config.readers = {"ledger"}; });
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + 60s);
  const auto subscription = v1::Delivery::Stub{client_named("ledger").channel()}.Subscribe(&context, {});
  v1::SubscribeResponse response;
  ASSERT_TRUE(subscription->Read(&response));

  reload([](node::Config& config) { config.readers = {"guest"}; }, "access_reloaded");
  EXPECT_TRUE(client_named("guest").consumers().ok());
  EXPECT_TRUE(absl::IsPermissionDenied(client_named("ledger").consumers().status()));
  EXPECT_FALSE(subscription->Read(&response));
  EXPECT_EQ(subscription->Finish().error_code(), grpc::StatusCode::UNAVAILABLE);
}

TEST_F(Access, AReloadTakesAnotherAuthorityAndDropsTheClientsOfTheOld) {
  start_with_tls([](node::Config&) {});
  const client::Node connected = client_named("ledger");
  ASSERT_TRUE(connected.status().ok());
  certify("successor");
  certify("heir", "successor");

  reload([&](node::Config& config) { config.tls_client_ca = directory() / "successor.crt"; },
         "access_reloaded");
  EXPECT_TRUE(client_named("heir").status().ok());
  EXPECT_TRUE(absl::IsUnavailable(connected.status().status()));
}

TEST_F(Access, AReloadSaysWhatItHasNotApplied) {
  start_with_tls([](node::Config&) {});
  reload([&](node::Config& config) { config.tls_key = directory() / "guest.key"; }, "stay as they were");
  EXPECT_TRUE(client_named("ledger").status().ok());
  reload([](node::Config& config) { config.relaying = false; },
         "the change of network.relaying is not applied");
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
  EXPECT_EQ(list.list_services_response().service_size(), 9);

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
