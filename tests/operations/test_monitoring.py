"""Metrics, readiness and alert rules, as Prometheus's own tool sees them."""

import http
import json
import re

from support.program import REPOSITORY_ROOT
from support.tools import run_tool
from support.waiting import wait_until

PROMTOOL = REPOSITORY_ROOT / "build/tools/usr/bin/promtool"
RULES_DIRECTORY = REPOSITORY_ROOT / "packaging/prometheus"
DASHBOARD = REPOSITORY_ROOT / "packaging/grafana/dashboard.json"


def find_metric_names(text):
    return set(re.findall(r"\bzanmere_\w+", text))


def test_each_alert_fires_for_its_fault_only():
    assert "SUCCESS" in run_tool(PROMTOOL, "test", "rules", RULES_DIRECTORY / "alerts_test.yml")
    assert (set(re.findall(r'alertname="(\w+)"', (RULES_DIRECTORY / "alerts_test.yml").read_text()))
            == set(re.findall(r"alert: (\w+)", (RULES_DIRECTORY / "alerts.yml").read_text())))


def test_dashboard_queries_are_valid(tmp_path):
    rules = [{"record": f"panel_{panel['id']}_{target['refId']}",
              "expr": target["expr"].replace("$__rate_interval", "1m")}
             for panel in json.loads(DASHBOARD.read_text())["panels"]
             for target in panel["targets"]]
    rules_path = tmp_path / "rules.yml"
    rules_path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))

    assert f"SUCCESS: {len(rules)} rules" in run_tool(PROMTOOL, "check", "rules", rules_path)


def test_metrics_are_valid_documented_and_cover_the_alert_rules(lab):
    lab.up("--shape", "1x1x2")
    names = set()
    for node in lab.list_nodes():
        text = node.fetch_page("/metrics")[1]
        run_tool(PROMTOOL, "check", "metrics", input=text)
        names |= find_metric_names(text)

    assert find_metric_names((RULES_DIRECTORY / "alerts.yml").read_text()) <= names
    assert find_metric_names(DASHBOARD.read_text()) <= names
    assert find_metric_names((REPOSITORY_ROOT / "docs/monitoring.md").read_text()) == names


def test_metrics_endpoint_offers_no_diagnosis_and_says_why_a_node_is_not_ready(lab):
    lab.up("--shape", "1x1x2")
    member = lab.list_nodes("member")[0]
    remaining, *others = lab.list_nodes("replica", "/")
    assert member.fetch_page("/v1/status")[0] == http.HTTPStatus.NOT_FOUND

    lab.kill(*others)
    wait_until(lambda: not remaining.is_ready(), "the last replica is not ready")

    status, reason = remaining.fetch_page("/readyz")
    assert status == http.HTTPStatus.SERVICE_UNAVAILABLE
    assert "leader" in reason
