#!/usr/bin/env python3
"""Runs the promise check against a dev cluster, and injects faults using only cluster.json."""
import argparse
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

DEFAULT_CONFIG = "tiers: {hot: 20s, warm: 60s}\nsnapshots: {lease: 150s}\n"
RECOVERY_TIMEOUT_SECONDS = 120
AGENT_PORT_OFFSET = 300
TENANT = "promises"
CLOCK_OFFSETS_SECONDS = [60, 3 * 3600, 500 * 86400]


def log_message(message):
    print(time.strftime("%H:%M:%S"), message, flush=True)


def wait_until(condition, description):
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within timeout={RECOVERY_TIMEOUT_SECONDS}s")
        time.sleep(0.3)


def fetch_body(url, body=None, timeout_seconds=3):
    try:
        with urllib.request.urlopen(url, body, timeout_seconds) as response:
            return response.read()
    except OSError:
        return None


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False


def stop_process(process, signal_number=signal.SIGKILL):
    if is_running(process["pid"]):
        os.kill(process["pid"], signal_number)
    wait_until(lambda: not is_running(process["pid"]), f"exit of pid={process['pid']}")


def start_process(process):
    environment = os.environ | process.get("environment", {})
    with open(process["log_file"], "a") as log_file:
        process["pid"] = subprocess.Popen(process["argv"], stdout=log_file, stderr=log_file, env=environment).pid


def corrupt_file(path):
    content = bytearray(path.read_bytes())
    used_length = len(content.rstrip(b"\0"))
    if used_length > 0:
        content[random.randrange(used_length)] ^= 0xFF
        path.write_bytes(content)


class Cluster:
    def __init__(self, arguments):
        self.arguments, self.directory = arguments, Path(arguments.directory).resolve()
        self.nodes = []
        self.agent_address = f"127.0.0.1:{arguments.base_port + AGENT_PORT_OFFSET}"
        self.agent = None
        self.clock_random = random.Random(arguments.seed)  # A seed has the same faults with and without wrong clocks.
        self.directory.mkdir()
        (self.directory / "config.yaml").write_text(arguments.config)

    def start(self):
        description_path = self.directory / "data/cluster.json"
        description_path.unlink(missing_ok=True)
        self.dev = {"log_file": self.directory / "dev.log", "argv": [
            self.arguments.epochstore, "dev", "--data-dir", self.directory / "data",
            "--nodes", str(self.arguments.nodes), "--base-port", str(self.arguments.base_port),
            "--config", self.directory / "config.yaml"]}
        start_process(self.dev)
        wait_until(description_path.exists, "cluster.json")
        description = json.loads(description_path.read_text())
        self.nodes, self.object_store = description["nodes"], description["object_store"]

    def stop(self, signal_number=signal.SIGKILL):
        processes = self.nodes + [self.object_store] if self.nodes else []
        for process in processes:
            if is_running(process["pid"]):
                os.kill(process["pid"], signal_number)
        for process in processes:
            stop_process(process, 0)
        stop_process(self.dev, signal.SIGTERM)

    def start_agent(self) -> None:
        self.agent = {"log_file": self.directory / "agent.log", "argv": [
            self.arguments.epochstore, "agent", "--data-dir", self.directory / "agent", "--tenant", f"{TENANT}-stock",
            "--url", ",".join(node["url"] for node in self.nodes),
            "--http-address", self.agent_address, "--grpc-address", ""]}
        start_process(self.agent)

    def set_wrong_clocks(self) -> None:
        """Puts one node's clock ahead and another's behind, and restarts the nodes that have no fault file yet."""
        offsets = [sign * self.clock_random.choice(CLOCK_OFFSETS_SECONDS) for sign in (1, -1)]
        offsets += [0] * (len(self.nodes) - len(offsets))
        self.clock_random.shuffle(offsets)
        log_message(f"clock_offsets_seconds={offsets}")
        for node, offset_seconds in sorted(zip(self.nodes, offsets), key=lambda pair: abs(pair[1])):
            path = self.directory / f"{node['name']}.faults"
            path.touch()
            with path.open("r+b") as fault_file:  # In place, because the node has mapped it.
                fault_file.write(struct.pack("=3q", offset_seconds, 0, 0))
            if "environment" not in node:
                node["environment"] = {"EPOCHSTORE_FAULT_FILE": str(path)}
                stop_process(node, signal.SIGTERM)
                start_process(node)
                wait_until(self.is_repaired, "repair")
            time.sleep(0.5)  # The median must never see more than two wrong clocks.

    def is_repaired(self):
        if any(fetch_body(node["url"] + "/ready") is None for node in self.nodes):
            return False
        status = json.loads(fetch_body(random.choice(self.nodes)["url"] + "/api/v1/admin/status") or "{}")
        return status.get("under_replicated") == 0 and all(node["up"] for node in status["nodes"])

    def pick_other_node(self, node):
        return random.choice([candidate for candidate in self.nodes if candidate is not node])

    def inject_kill(self, node, downtime_seconds=None):
        stop_process(node)
        time.sleep(downtime_seconds or random.uniform(0, 6))
        start_process(node)

    def inject_long_kill(self, node):
        self.inject_kill(node, 36)

    def inject_kill_two(self, node):
        other = self.pick_other_node(node)
        stop_process(other)
        self.inject_kill(node)
        start_process(other)

    def inject_kill_all(self, _):
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGKILL)
        for node in self.nodes:
            stop_process(node)
            start_process(node)

    def inject_pause(self, node):
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(random.uniform(2, 15))
        os.kill(node["pid"], signal.SIGCONT)

    def inject_empty_disk(self, node):
        stop_process(node)
        shutil.rmtree(node["data_dir"])
        start_process(node)

    def inject_two_empty_disks(self, node: dict) -> None:
        """Destroys as many of five voters as a zone has."""
        nodes = [node, self.pick_other_node(node)] if len(self.nodes) >= 5 else [node]
        for lost_node in nodes:
            os.kill(lost_node["pid"], signal.SIGKILL)
        for lost_node in nodes:
            self.inject_empty_disk(lost_node)

    def inject_rolling_empty_disk(self, _):
        for node in random.sample(self.nodes, len(self.nodes)):
            wait_until(self.is_repaired, "repair")
            self.inject_empty_disk(node)

    def save_disk(self, node):
        os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(0.2)
        shutil.copytree(node["data_dir"], self.directory / "old-copy")
        os.kill(node["pid"], signal.SIGCONT)
        time.sleep(random.choice([0.1, 1, 5, 15]))

    def restore_disk(self, node):
        shutil.rmtree(node["data_dir"])
        (self.directory / "old-copy").rename(node["data_dir"])

    def inject_old_disk(self, node):
        self.save_disk(node)
        stop_process(node)
        self.restore_disk(node)
        start_process(node)

    def inject_disk_of_replaced_node(self, node):
        self.save_disk(node)
        self.inject_empty_disk(node)
        wait_until(self.is_repaired, "repair")
        stop_process(node)
        self.restore_disk(node)
        start_process(node)

    def inject_old_disk_during_pause(self, node):
        self.save_disk(node)
        stop_process(node)
        other = self.pick_other_node(node)
        os.kill(other["pid"], signal.SIGSTOP)
        self.restore_disk(node)
        start_process(node)
        time.sleep(random.uniform(2, 12))
        os.kill(other["pid"], signal.SIGCONT)

    def inject_kill_during_compaction(self, node):
        url = self.pick_other_node(node)["url"] + "/api/v1/admin/compact"
        threading.Thread(target=fetch_body, args=(url, b"", 60), daemon=True).start()
        time.sleep(random.uniform(0, 2))
        self.inject_kill(node)

    def inject_dev_resume_with_old_disk(self, node):
        self.save_disk(node)
        self.stop()
        self.restore_disk(node)
        self.start()

    def inject_dev_resume_with_empty_disk(self, node):
        self.stop()
        shutil.rmtree(node["data_dir"])
        self.start()

    def inject_corrupt_files(self, node):
        stop_process(node)
        pattern = random.choice(["**/*", "parts/**/*", "raft/*"])
        for path in Path(node["data_dir"]).glob(pattern):
            if path.is_file():
                corrupt_file(path)
        start_process(node)

    def inject_agent_kill(self, _: dict) -> None:
        self.inject_kill(self.agent)

    def inject_object_store_kill(self, _):
        self.inject_kill(self.object_store, 10)

    def inject_object_store_pause(self, _):
        self.inject_pause(self.object_store)

    def inject_dev_resume(self, _):
        self.stop(random.choice([signal.SIGTERM, signal.SIGKILL]))
        self.start()


def main():
    all_faults = [name.removeprefix("inject_") for name in dir(Cluster) if name.startswith("inject_")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochstore", required=True, help="the store's binary")
    parser.add_argument("--promises", required=True, help="the checker's binary")
    parser.add_argument("--directory", required=True, help="a new directory for data, logs and the history")
    parser.add_argument("--base-port", type=int, default=4318)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--config", default=DEFAULT_CONFIG, help="the cluster's configuration, as YAML text")
    parser.add_argument("--records", type=int, default=40, help="maximum number of records in a batch")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--agent-age-seconds", type=int, default=250,
                        help="time from the agent's start to the load; a younger agent holds its watermark back")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=all_faults, default=all_faults)
    parser.add_argument("--wrong-clocks", action="store_true",
                        help="change two clocks before each fault; needs the binary of test/fault's -save-executable")
    arguments = parser.parse_args()
    random.seed(arguments.seed)
    cluster, checker = Cluster(arguments), None
    try:
        cluster.start()
        cluster.start_agent()
        time.sleep(arguments.agent_age_seconds)
        checker = subprocess.Popen([arguments.promises, "-urls", ",".join(node["url"] for node in cluster.nodes),
                                    "-grpc-addresses", ",".join(node["grpc_address"] for node in cluster.nodes),
                                    "-records", str(arguments.records),
                                    "-tenant", TENANT, "-agent-url", f"http://{cluster.agent_address}",
                                    "-duration", f"{arguments.seconds}s",
                                    "-history", cluster.directory / "history.jsonl"])
        deadline, pending_faults = time.monotonic() + arguments.seconds - 10, []
        time.sleep(15)
        while time.monotonic() < deadline:
            if arguments.wrong_clocks:
                cluster.set_wrong_clocks()
            pending_faults = pending_faults or random.sample(arguments.faults, len(arguments.faults))
            fault, node = pending_faults.pop(), random.choice(cluster.nodes)
            log_message(f"fault={fault} node={node['name']}")
            getattr(cluster, "inject_" + fault)(node)
            start_time = time.monotonic()
            wait_until(cluster.is_repaired, "repair")
            log_message(f"repaired in {time.monotonic() - start_time:.1f} s")
            time.sleep(random.uniform(1, 8))
        return checker.wait()
    finally:
        if checker:
            checker.kill()
        if cluster.agent:
            stop_process(cluster.agent)
        cluster.stop()


if __name__ == "__main__":
    sys.exit(main())
