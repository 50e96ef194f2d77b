"""The status page, in Chromium. Each test leaves a screenshot in its temporary directory."""

import os
import re
import shutil
import signal

import pyarrow as pa
import pytest
from harness.composite_keys import TENANT_SCHEMA, build_config, generate_plays
from harness.issuer import Issuer
from harness.lake import HISTORY_SCHEMA, generate_history
from harness.processes import wait_until
from playwright.sync_api import expect, sync_playwright

CHROMIUM = os.environ.get("LAKESEEK_CHROMIUM") or shutil.which("chromium")
TOKEN = "operator-0123456789abcdef"

pytestmark = pytest.mark.skipif(not CHROMIUM, reason="chromium is not on PATH")
expect.set_options(timeout=120_000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        arguments = [
            "--disable-gpu",
            "--disable-quic",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ]
        yield playwright.chromium.launch(executable_path=CHROMIUM, args=arguments)


@pytest.fixture
def page(browser, tmp_path):
    page = browser.new_page()
    page.set_default_timeout(120_000)
    errors = []
    page.on("pageerror", lambda error: errors.append(error.message))
    page.on("console", lambda message: errors.append(message.text))
    yield page
    page.screenshot(path=tmp_path / "page.png", full_page=True)
    page.close()
    assert [error for error in errors if "Failed to load resource" not in error] == []


def submit_lookup(page, key, index="history"):
    expect(page.get_by_role("combobox")).to_have_value(index)
    page.get_by_label("Key").fill(key)
    page.get_by_role("button", name="Look up").click()


def enter_token(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Use token").click()


def test_page_shows_the_cluster_and_a_timeline_with_hedges(start_cluster, emulator, lake, page):
    table = lake.create_table()
    for seed in range(3):
        table.append(generate_history(seed))
    node = start_cluster(lake.build_config(), node_count=2).nodes[0]
    emulator.send_control(
        "PUT", "profile", {"latency": {"type": "uniform", "min_ms": 15, "max_ms": 40}}
    )
    row_counts = [node.get_rows(key)["row_count"] for key in range(20)]
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    page.goto(node.url)
    expect(page.locator("#indexes")).to_contain_text(str(table.current_snapshot().snapshot_id))
    expect(page.locator("#nodes tbody tr")).to_have_count(2)
    expect(page.locator("#nodes")).to_contain_text("leader")
    expect(page.locator("#latency")).to_contain_text(
        "20 answered lookups since the node started: p50"
    )

    emulator.add_fault({"type": "hold_reply"}, suffix=".parquet", max_count=1)
    submit_lookup(page, "7")
    expect(page.locator("#lookup-summary")).to_contain_text(f"{row_counts[7]} rows")
    expect(page.locator("#rows tbody tr")).to_have_count(row_counts[7])
    probe, hedge = (page.locator(name).first.bounding_box() for name in (".phase", ".hedge"))
    assert probe["x"] < hedge["x"]
    expect(page.locator("#timeline")).to_contain_text("in flight")
    assert all(url.startswith(node.url) and "?" not in url for url in urls)


def test_token_field_and_markup_in_values(start_cluster, lake, page):
    markup = '<img src="x" onerror="document.title = 1"><b>text</b>'
    schema = HISTORY_SCHEMA.append(pa.field("<i>name</i>", pa.string()))
    row = {"listener_id": 2**53 + 1, "track_id": markup, "<i>name</i>": markup}
    lake.create_table(schema=schema).append(pa.Table.from_pylist([row], schema))
    with Issuer() as issuer:
        operator = {"name": "operator", "token": TOKEN, "indexes": ["*"], "monitor": True}
        auth = {"tokens": [operator], "jwt": [issuer.build_config()]}
        cluster = start_cluster(lake.build_config(key_column="track_id") | {"auth": auth}, 0)
        node = cluster.add_node("--zone", "<b>zone</b>")
        cluster.wait_until_ready()
        page.emulate_media(color_scheme="dark")
        page.goto(node.url)
        expect(page.locator("#status-error")).to_have_text("Enter a token to see the status.")
        enter_token(page, issuer.create_token())
        submit_lookup(page, markup)
        expect(page.locator("#lookup-error")).to_contain_text("limited to another key")

    enter_token(page, TOKEN)
    expect(page.locator("#nodes")).to_contain_text("<b>zone</b>")
    page.get_by_label("Columns").fill("<b>missing</b>")
    submit_lookup(page, markup)
    expect(page.locator("#lookup-error")).to_contain_text("<b>missing</b>")
    page.get_by_label("Columns").clear()
    submit_lookup(page, markup)
    for text in (markup, "<i>name</i>", str(2**53 + 1)):
        expect(page.locator("#rows")).to_contain_text(text)
    assert page.locator("img, b, i").count() == 0
    assert (
        page.evaluate("localStorage.length + sessionStorage.length + document.cookie.length") == 0
    )


def test_page_shows_progress_a_blocked_index_and_a_lost_node(start_cluster, lake, tmp_path, page):
    lake.create_table().append(generate_history(1))
    [node] = start_cluster(lake.build_config()).nodes

    def add_progress(route):
        # A backfill reports progress only on tables that are too large for this test.
        status = node.get_json("/v1/status")
        progress = {
            "completed_bytes": 2**40,
            "total_bytes": 2**42,
            "estimated_remaining_seconds": 5400,
        }
        status["indexes"][0]["progress"] = progress
        route.fulfill(json=status)

    page.route("**/v1/status", add_progress)
    page.set_viewport_size({"width": 400, "height": 800})
    (tmp_path / "catalog.db").rename(tmp_path / "unavailable.db")
    page.goto(node.url)
    expect(page.locator("#indexes")).to_contain_text("indexed 1.0 TiB of 4.0 TiB, about 1.5 h left")
    expect(page.locator("#indexes")).to_contain_text("history: catalog_unavailable")
    assert page.evaluate("document.documentElement.scrollWidth") == 400
    page.screenshot(path=tmp_path / "progress.png", full_page=True)
    page.unroute_all(behavior="wait")
    node.stop()
    expect(page.locator("#status-error")).to_contain_text("No status")


def test_page_updates_under_a_selection_and_reports_a_lost_node(start_cluster, lake, page):
    lake.create_table().append(generate_history(1))
    cluster = start_cluster(lake.build_config())
    leader, node = cluster.nodes[0], cluster.add_node()
    cluster.wait_until_ready()
    page.goto(node.url)
    expect(page.locator("#node-count")).to_have_text("(2)")
    page.locator("#indexes td").first.select_text()
    leader.stop()
    expect(page.locator("#node-notices")).to_contain_text(f"Lost {leader.url} at")
    expect(page.locator("#node-count")).to_have_text("(1)")
    expect(page.locator("#nodes tbody tr")).to_have_text([re.compile("this node.*leader")])
    assert page.evaluate("getSelection().toString()").strip() == "history"
    page.reload()
    expect(page.locator("#node-notices")).to_contain_text(f"Lost {leader.url} at")
    leader.start()
    expect(page.locator("#node-notices")).to_be_empty()


def test_page_of_a_paused_node_is_marked_out_of_date(start_cluster, lake, page):
    lake.create_table().append(generate_history(1))
    [node] = start_cluster(lake.build_config()).nodes
    page.goto(node.url)
    expect(page.locator("#indexes .good")).to_have_text("fresh")
    node.process.send_signal(signal.SIGSTOP)
    expect(page.locator("#status-error")).to_contain_text(re.compile(r"Out of date: .* \d+:\d+"))
    expect(page.locator("#indexes")).to_have_css("filter", "grayscale(1)")
    node.process.send_signal(signal.SIGCONT)
    expect(page.locator("#status-error")).to_be_empty()


def test_page_shows_refusals_and_why_an_index_is_not_ready(start_cluster, emulator, lake, page):
    lake.create_table().append(generate_history(1))
    cluster = start_cluster(lake.build_config(), node_count=0)
    node = cluster.add_node("--roles", "serve")
    page.goto(node.url)
    expect(page.locator("#indexes strong")).to_have_text("not ready")
    expect(page.locator("#indexes p.warning")).to_contain_text(re.compile(r"history: \w"))
    cluster.add_node()
    cluster.wait_until_ready()
    assert node.send_get("/v1/indexes/history/rows", key="seven").status_code == 400
    expect(page.locator("#indexes strong")).to_have_text("fresh")
    emulator.add_fault({"type": "error", "status": 500}, suffix=".parquet")
    for key in range(3):
        assert node.send_get("/v1/indexes/history/rows", key=key).status_code == 503
    expect(page.locator("#indexes strong")).to_have_text("refusing lookups")
    expect(page.locator("#indexes .notice")).to_contain_text(
        re.compile("refused 3 lookups in the last minute.*storage_unavailable")
    )
    emulator.clear_faults()
    assert node.get_rows(7)["rows"]
    expect(page.locator("#indexes strong")).to_have_text("fresh")
    assert "in the last minute" in page.locator("#indexes").inner_text()


def test_refusals_stay_red_while_the_index_is_not_ready(start_cluster, lake, page):
    lake.create_table().append(generate_history(1))
    node = start_cluster(lake.build_config(), node_count=0).add_node("--roles", "serve")
    assert node.send_get("/v1/indexes/history/rows", key=7, timeout_ms=1).status_code == 503
    status = wait_until(
        lambda: (
            (status := node.get_json("/v1/status"))["indexes"][0]["recent_refusals"]["recovered"]
            and status
        ),
        "the end of the refusals",
    )
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.goto(node.url)
    expect(page.locator("#indexes .error.notice")).to_contain_text("refused 1 lookup")


def test_narrow_page_offers_the_next_rows_and_cuts_nothing_off(start_cluster, lake, page):
    lake.create_table().append(generate_history(1))
    [node] = start_cluster(lake.build_config()).nodes
    expected = node.get_rows(7, filter="ms_played > 200000")["rows"]
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto(node.url)
    page.get_by_label("Filter").fill("ms_played > 200000")
    page.get_by_label("Limit").fill(str(len(expected) - 2))
    submit_lookup(page, "7")
    expect(page.locator("#lookup-summary")).to_contain_text("More rows follow")
    page.get_by_role("button", name="Next page").click()
    expect(page.locator("#rows tbody tr")).to_have_count(2)
    expect(page.locator("#rows")).to_contain_text(expected[-1]["played_at"])
    expect(page.get_by_role("button", name="Next page")).to_be_disabled()
    for name in ("html", "#indexes", "#nodes", "#timeline"):
        assert page.locator(name).evaluate("element => element.scrollWidth <= element.clientWidth")


def test_every_row_of_a_long_answer_can_be_reached(start_cluster, lake, page):
    lake.create_table().append(generate_history(1, row_count=1300, listener_count=1))
    [node] = start_cluster(lake.build_config()).nodes
    page.goto(node.url)
    page.get_by_label("Limit").fill("600")
    submit_lookup(page, "0")
    summary, button = page.locator("#lookup-summary"), page.get_by_role("button", name="Next page")
    expect(summary).to_contain_text("Showing rows 1 to 500")
    cells = page.locator('#rows td[data-label="ms_played"]')
    shown_values = cells.all_inner_texts()
    while button.is_enabled():
        previous_summary = summary.inner_text()
        button.click()
        expect(summary).not_to_have_text(previous_summary)
        shown_values += cells.all_inner_texts()
    assert shown_values == [str(row["ms_played"]) for row in node.get_rows(0)["rows"]]


def test_next_page_keeps_the_position_shows_progress_and_can_be_retried(start_cluster, lake, page):
    lake.create_table().append(generate_history(1))
    [node] = start_cluster(lake.build_config()).nodes
    expected = node.get_rows(7)["rows"]
    page.goto(node.url)
    page.get_by_label("Limit").fill(str(len(expected) - 2))
    submit_lookup(page, "7")
    button = page.locator("#next-page")
    expect(button).to_be_visible()
    button.focus()
    page.evaluate("scrollTo(0, document.documentElement.scrollHeight)")
    expect(button).to_be_enabled()
    button.focus()
    position, held_routes = page.evaluate("scrollY"), []
    assert position > 0

    page.route("**/rows", lambda route: held_routes.append(route), times=1)
    page.keyboard.press("Enter")
    expect(page.locator("#lookup-progress")).to_contain_text(re.compile("answer: [1-9]"))
    expect(page.locator("#rows")).to_contain_text(expected[0]["played_at"])
    error = {"code": "storage_unavailable", "message": "the store does not answer"}
    held_routes[0].fulfill(status=503, json={"error": error})
    expect(page.locator("#lookup-error")).to_contain_text("storage_unavailable")
    expect(button).to_have_text("Retry")
    page.keyboard.press("Enter")
    expect(page.locator("#rows tbody tr")).to_have_count(2)
    expect(page.locator("#rows")).to_contain_text(expected[-1]["played_at"])
    expect(button).to_be_focused()
    assert page.evaluate("scrollY") == position


def test_an_edit_withdraws_the_buttons_of_the_earlier_request(start_cluster, lake, page):
    lake.create_table().append(generate_history(1))
    [node] = start_cluster(lake.build_config()).nodes
    page.goto(node.url)
    page.get_by_label("Limit").fill("5")
    submit_lookup(page, "7")
    button, request = page.locator("#next-page"), page.locator("#lookup-request")
    button.click()
    expect(page.locator("#lookup-summary")).to_contain_text("Showing rows 6 to 10")
    page.get_by_label("Key").fill("8")
    expect(button).to_be_hidden()
    expect(request).to_have_text('Result for index "history", key "7", limit "5"')
    page.get_by_label("Key").fill("7")
    button.click()
    expect(page.locator("#lookup-summary")).to_contain_text("Showing rows 11 to 15")

    page.route("**/rows", lambda route: route.abort(), times=1)
    button.click()
    expect(page.locator("#lookup-error")).to_have_text("The node cannot be reached.")

    held_routes = []
    page.route("**/rows", lambda route: held_routes.append(route))
    for output_id, finish_request in [
        ("#lookup-error", lambda route: route.fulfill(status=503)),
        ("#lookup-summary", lambda route: route.continue_()),
    ]:
        page.get_by_label("Filter").clear()
        submit_lookup(page, "8")
        expect(page.locator("#lookup-progress")).to_contain_text(re.compile("answer: [1-9]"))
        page.get_by_label("Filter").fill("ms_played > 0")
        finish_request(held_routes.pop())
        expect(page.locator(output_id)).not_to_be_empty()
        expect(button).to_be_hidden()
        expect(request).to_have_text('Result for index "history", key "8", limit "5"')


def test_latency_of_a_restarted_node_starts_from_zero(start_cluster, lake, page):
    lake.create_table().append(generate_history(1))
    cluster = start_cluster(lake.build_config())
    [node] = cluster.nodes
    for key in range(3):
        node.get_rows(key)
    page.goto(node.url)
    expect(page.locator("#latency p")).to_contain_text("3 answered lookups")
    page.route("**/metrics", lambda route: route.abort())
    node.stop()
    node.start()
    cluster.wait_until_ready()
    for key in range(5):
        node.get_rows(key)
    page.unroute_all(behavior="wait")
    expect(page.locator("#latency p")).to_contain_text("answered lookups")
    expect(page.locator("#latency p")).not_to_contain_text("3 answered lookups")
    assert page.locator("#latency p").inner_text().startswith("5 answered lookups")


def test_page_names_a_denial_and_does_not_vouch_for_other_nodes(
    start_cluster, emulator, lake, page
):
    lake.create_table().append(generate_history(1))
    cluster = start_cluster(lake.build_config(), node_count=2)
    node, other_node = cluster.nodes
    page.goto(node.url)
    other_row = page.locator("#nodes tr", has=page.get_by_text(other_node.url, exact=True))
    expect(other_row).to_contain_text("serve")
    cluster.expect_error("403")
    emulator.add_fault({"type": "error", "status": 403}, prefix="index/")
    other_node.stop()
    expect(page.locator("#indexes strong")).to_have_text("store unavailable")
    expect(page.locator("#indexes")).to_contain_text("403")
    expect(page.locator("#indexes")).not_to_contain_text("does not answer")
    expect(other_row).to_contain_text("unknown")


def test_each_token_sees_its_own_indexes(start_cluster, lake, page):
    lake.create_table().append(generate_history(1))
    lake.create_table("other").append(generate_history(2, row_count=3, listener_count=1))
    config, other_token = lake.build_config(), "other-0123456789abcdef"
    config["indexes"].append(config["indexes"][0] | {"name": "other", "table": "ravel.other"})
    tokens = [
        {"name": "operator", "token": TOKEN, "indexes": ["*"], "monitor": True},
        {"name": "other", "token": other_token, "indexes": ["other"]},
    ]
    [node] = start_cluster(config | {"auth": {"tokens": tokens}}).nodes
    page.goto(node.url)
    enter_token(page, "incorrect-0123456789")
    expect(page.locator("#status-error")).to_contain_text("unauthenticated")
    enter_token(page, TOKEN)
    expect(page.locator("#indexes strong")).to_have_text(["fresh", "fresh"])
    page.get_by_role("combobox").select_option("other")
    submit_lookup(page, "0", "other")
    expect(page.locator("#rows tbody tr")).to_have_count(3)

    enter_token(page, other_token)
    expect(page.locator("#indexes tbody tr")).to_have_text([re.compile("^other")])
    expect(page.locator("#latency")).to_have_text("Needs a token with monitor = true.")
    expect(page.locator("#rows")).to_be_empty()
    enter_token(page, TOKEN)
    expect(page.locator("#indexes tbody tr")).to_have_count(2)
    expect(page.get_by_role("combobox")).to_have_value("other")


def test_page_shows_a_leaderless_cluster_and_its_stale_answers(start_cluster, lake, page):
    lake.create_table().append(generate_history(1))
    cluster = start_cluster(lake.build_config() | {"stale_after": "5s"})
    indexer, node = cluster.nodes[0], cluster.add_node("--roles", "serve")
    cluster.wait_until_ready()
    page.goto(node.url)
    expect(page.locator("#nodes")).to_contain_text("leader")
    indexer.stop(signal.SIGTERM)
    expect(page.locator("#node-notices")).to_contain_text("No node leads")
    expect(page.locator("#indexes strong")).to_contain_text("stale (")
    submit_lookup(page, "7")
    expect(page.locator("#lookup-summary")).to_contain_text("The answer is stale")
    indexer.start()
    expect(page.locator("#indexes strong")).to_have_text("fresh")
    expect(page.locator("#node-notices")).to_be_empty()


def test_page_shows_one_blocked_index_beside_a_fresh_one(start_cluster, lake, page):
    table = lake.create_table()
    table.append(generate_history(1))
    first_snapshot_id = table.current_snapshot().snapshot_id
    table.delete("listener_id = 3")
    lake.create_table("other").append(generate_history(2))
    config = lake.build_config()
    config["indexes"].append(config["indexes"][0] | {"name": "other", "table": "ravel.other"})
    cluster = start_cluster(config)
    cluster.expect_error("rollback|rolled back")
    page.goto(cluster.nodes[0].url)
    table.manage_snapshots().rollback_to_snapshot(first_snapshot_id).commit()
    expect(page.locator("#indexes strong")).to_have_text(["blocked", "fresh"])
    expect(page.locator("#indexes p.error")).to_contain_text("accept-rollback")
    submit_lookup(page, "3")
    expect(page.locator("#lookup-summary")).to_contain_text(
        re.compile(r"^0 rows.*stale \(rollback\)")
    )


def test_page_says_that_the_store_does_not_answer(start_cluster, emulator, lake, page):
    lake.create_table().append(generate_history(1))
    [node] = start_cluster(lake.build_config()).nodes
    page.goto(node.url)
    expect(page.locator("#indexes strong")).to_have_text("fresh")
    emulator.process.send_signal(signal.SIGSTOP)
    expect(page.locator("#indexes strong")).to_have_text("store unavailable")
    expect(page.locator("#indexes")).not_to_contain_text("accept-head")
    emulator.process.send_signal(signal.SIGCONT)
    expect(page.locator("#indexes strong")).to_have_text("fresh")


def test_page_has_an_input_for_each_key_column(start_cluster, lake, page):
    lake.create_table(schema=TENANT_SCHEMA).append(generate_plays(1))
    indexes = {"history": {}, "tracks": {"key_columns": ["track_id"]}}
    [node] = start_cluster(build_config(lake, **indexes)).nodes
    page.goto(node.url)
    page.get_by_label("Key: tenant_id").fill("ab")
    page.get_by_label("Key: user.id").fill("3")
    page.get_by_role("button", name="Look up").click()
    row_count = node.get_rows(["ab", 3])["row_count"]
    expect(page.locator("#lookup-summary")).to_contain_text(f"{row_count} rows")
    page.get_by_role("combobox").select_option("tracks")
    submit_lookup(page, "none", "tracks")
    expect(page.locator("#lookup-summary")).to_contain_text("0 rows")
