// With the real tools: promtool, Prometheus and Chromium.
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "node/text_file.h"
#include "tests/api/fixture.h"

namespace tallyrun::tests {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class Monitoring : public Nodes {
 protected:
  std::string url(std::size_t index, const std::string& path) const {
    return "http://" + member(index).config.http_listen + path;
  }
  static std::string code_of(const std::string& url) {
    return shell("curl -s --noproxy '*' -o /dev/null -w '%{http_code}' " + url).output;
  }

  void start_prometheus() {
    prometheus_address_ = must(node::plan_on_loopback(1)).front().config.http_listen;
    const std::string config = fmt::format(
        "global: {{scrape_interval: 1s, evaluation_interval: 1s}}\nrule_files: [{}]\n"
        "scrape_configs: [{{job_name: tallyrun, static_configs: [{{targets: ['{}']}}]}}]\n",
        std::filesystem::absolute("monitoring/alerts.yml").string(), member(0).config.http_listen);
    ASSERT_TRUE(node::write_text_file(directory() / "prometheus.yml", config).ok());
    prometheus_.emplace(
        std::vector<std::string>{"/usr/bin/prometheus",
                                 "--config.file=" + (directory() / "prometheus.yml").string(),
                                 "--storage.tsdb.path=" + (directory() / "prometheus").string(),
                                 "--web.listen-address=" + prometheus_address_},
        directory() / "prometheus.log");
  }

  // Null unless Prometheus is up and accepts the query.
  json query(const std::string& expression) const {
    const json answer = json::parse(
        shell(fmt::format("curl -s --noproxy '*' --data-urlencode 'query={}' http://{}/api/v1/query",
                          expression, prometheus_address_))
            .output,
        nullptr, false);
    return answer.contains("data") ? answer["data"]["result"] : json{};
  }

  // The page after its scripts have run, and Chromium's console.
  std::string rendered_page() const {
    return shell(fmt::format(
                     "HOME={0} chromium --headless --no-sandbox --disable-gpu --no-proxy-server "
                     "--disable-background-networking --enable-logging=stderr --user-data-dir={0}/chromium "
                     "--virtual-time-budget=900 --dump-dom {1}",
                     directory().string(), url(0, "/")))
        .output;
  }

 private:
  std::string prometheus_address_;
  std::optional<node::Process> prometheus_;
};

TEST_F(Monitoring, MetricsAndAlertRulesPassPromtool) {
  start_network(2);
  ASSERT_TRUE(eventually([&] { return code_of(url(0, "/metrics")) == "200"; }));
  for (const std::string& check :
       {"curl -s --noproxy '*' " + url(0, "/metrics") + " | promtool check metrics",
        std::string{"promtool test rules monitoring/alerts_test.yml"}}) {
    const Ran ran = shell(check);
    EXPECT_EQ(ran.exit_code, 0) << ran.output;
  }
}

TEST_F(Monitoring, PrometheusScrapesAllThatTheRulesAndTheDashboardAskFor) {
  start_network(3);
  start_prometheus();
  ASSERT_TRUE(producer(0)->save("counted").ok());
  ASSERT_TRUE(eventually([&] { return query("tallyrun_batches_saved_total == 1").size() == 1; }));

  const std::string dashboard = must(node::read_text_file("monitoring/dashboard.json"));
  const std::string both = dashboard + must(node::read_text_file("monitoring/alerts.yml"));
  const std::regex metric{"tallyrun_[a-z_]+"};
  for (std::sregex_iterator name{both.begin(), both.end(), metric}, end; name != end; ++name) {
    EXPECT_FALSE(query(name->str()).empty()) << name->str();
  }
  const json panels =
      json::parse(std::regex_replace(dashboard, std::regex{"\\$__rate_interval"}, "1m"))["panels"];
  for (const json& panel : panels) {
    for (const json& target : panel["targets"]) EXPECT_TRUE(query(target["expr"]).is_array()) << target;
  }

  kill(2);
  EXPECT_TRUE(eventually(
      [&] { return !query(R"(ALERTS{alertname="TallyrunMemberSilent", member="node2"})").empty(); }));
}

TEST_F(Monitoring, ANodeWithoutAMajorityIsAliveButNotReady) {
  start_network(2);
  EXPECT_TRUE(eventually([&] { return code_of(url(0, "/readyz")) == "200"; }));
  EXPECT_TRUE(eventually([&] { return code_of(url(0, "/readyz/submission")) == "200"; }));
  EXPECT_EQ(code_of("-X POST " + url(0, "/")), "405");
  kill(1);
  EXPECT_TRUE(eventually([&] { return code_of(url(0, "/readyz")) == "503"; }));
  EXPECT_TRUE(eventually([&] { return code_of(url(0, "/readyz/submission")) == "503"; }));
  EXPECT_EQ(code_of(url(0, "/livez")), "200");
}

TEST_F(Monitoring, CountsKeyExchangesAndTheDatagramsOfStrangers) {
  start_network(2);
  const auto counter = [&](const std::string& name) { return must(client(0).status()).counters().at(name); };
  EXPECT_GT(counter("handshakes_completed"), 0U);

  const std::uint64_t before = counter("datagrams_unreadable");
  const std::string& address = member(0).config.listen;
  const std::string port = address.substr(address.rfind(':') + 1);
  ASSERT_EQ(shell(fmt::format("bash -c 'echo noise >/dev/udp/127.0.0.1/{}'", port)).exit_code, 0);
  EXPECT_TRUE(eventually([&] { return counter("datagrams_unreadable") > before; }));
}

TEST_F(Monitoring, ThePageShowsTheNetworkInChromium) {
  start_network(4);
  kill(3);
  std::string page;
  EXPECT_TRUE(
      eventually([&] { return (page = rendered_page()).find("Silent: node3") != std::string::npos; }));
  EXPECT_THAT(page, HasSubstr("node3<em>silent</em>"));
  EXPECT_THAT(page, HasSubstr("class=\"trace blue\""));
  // A script's error would show in the console, and so would a request that the page's policy kept at home.
  EXPECT_THAT(page, testing::Not(HasSubstr("CONSOLE")));
  EXPECT_THAT(page, testing::Not(HasSubstr("NaN")));
}

}  // namespace
}  // namespace tallyrun::tests
