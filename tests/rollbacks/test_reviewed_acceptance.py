"""`accept-rollback` accepts no row that the last dry run has not covered."""

import subprocess

import pytest
from harness.lake import generate_history
from harness.processes import BINARY, run_command
from harness.rollbacks import ERASED_KEY, roll_back_table
from harness.table_files import compact_table, get_snapshot_id


def run_acceptance(scenario, *options):
    config_path = scenario.cluster.config_path
    return run_command("accept-rollback", "history", "--config", config_path, *options, check=False)


def assert_outdated(result):
    assert result.returncode == 1 and "repeat the dry run" in result.stderr


@pytest.mark.parametrize("change", ["none", "ordinary_commits", "rollback", "readded_file"])
def test_an_acceptance_fails_if_rows_have_returned_since_the_dry_run(change, scenario):
    table, first_id = scenario.table, scenario.erase_by_rewrite()
    reviewed_id = get_snapshot_id(table)
    table.delete("listener_id = 7")
    scenario.start()
    roll_back_table(table, reviewed_id)
    assert run_acceptance(scenario, "--dry-run").stdout == "7\n"
    if change == "rollback":
        roll_back_table(table, first_id)
    elif change == "readded_file":
        scenario.add_input_again()
    if change != "none":
        table.append(generate_history(2, listener_count=ERASED_KEY))
        compact_table(table)
    if change in ("rollback", "readded_file"):
        assert_outdated(run_acceptance(scenario))
        scenario.wait_for_hold()
        # A list that cannot be written is no review.
        command = [BINARY, "accept-rollback", "--dry-run", "--config", scenario.cluster.config_path]
        with open("/dev/full", "w") as output:
            assert subprocess.run(command, stdout=output, timeout=120).returncode == 1
        assert_outdated(run_acceptance(scenario))
        assert str(ERASED_KEY) in run_acceptance(scenario, "--dry-run").stdout.split()
    assert "accepted the change" in run_acceptance(scenario).stderr
    scenario.wait_until_served()
    if change == "none":
        # The acceptance has ended the effect of the dry run.
        roll_back_table(table, first_id)
        assert "accepted the change" in run_acceptance(scenario).stderr


def test_a_dry_run_does_not_cover_a_later_rollback_to_the_same_snapshot(scenario):
    table = scenario.table
    table.append(generate_history(1))
    reviewed_id = get_snapshot_id(table)
    table.append(generate_history(2))
    scenario.start()
    roll_back_table(table, reviewed_id)
    assert run_acceptance(scenario, "--dry-run").stdout == ""
    # Only an append was undone, so this commit ends the hold.
    table.delete(f"listener_id = {ERASED_KEY}")
    scenario.wait_until_served()
    roll_back_table(table, reviewed_id)
    assert_outdated(run_acceptance(scenario))
