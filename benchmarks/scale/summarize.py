#!/usr/bin/env python3
"""Summarize one run of machine.sh on the machines of one cluster."""

import argparse
import collections
import datetime
import gzip
import json
import pathlib
import statistics
import sys

COUNTER_SUFFIXES = ("_total", "_count", "_sum")
MIN_BUSY_COMMIT_COUNT = 200


def compute_percentile_ms(buckets, fraction):
    remaining_count = fraction * sum(buckets.values())
    for bound_us in sorted(buckets, key=int):
        remaining_count -= buckets[bound_us]
        if remaining_count <= 0:
            return int(bound_us) / 1000
    return float("nan")


def print_bench_results(results):
    def sum_field(name):
        return sum(result[name] for result in results)

    write_rate = sum_field("writes_per_second")
    print(f"{len(results)} machines, {write_rate:.0f} writes/s, {1e6 * sum_field('cpu_cores') / write_rate:.0f} us CPU per write, "
          f"{sum_field('error_count')} errors, {sum_field('mismatch_count')} mismatches")
    for request_class in ("commit", "bulk_write", "read", "send_delay"):
        buckets = collections.Counter()
        for result in results:
            buckets.update(result[request_class].get("buckets_us", {}))
        percentiles = (f"{compute_percentile_ms(buckets, fraction):.1f}" for fraction in (0.5, 0.99, 0.999, 1))
        print(f"  {request_class} p50, p99, p99.9, max (ms):", *percentiles)


def print_metrics(directories, start, end):
    """Print the rates of counters and the peaks of gauges between the Unix times start and end."""
    values = collections.defaultdict(list)
    for directory in directories:
        with gzip.open(directory / "metrics.jsonl.gz") as lines:
            samples = [sample for sample in map(json.loads, lines) if start <= sample["time"] <= end]
        if len(samples) < 2:
            continue
        first, last = samples[0], samples[-1]
        for name in last.keys() - {"time"}:
            if name.endswith(COUNTER_SUFFIXES):
                values[name + "/s"].append((last[name] - first.get(name, 0)) / (last["time"] - first["time"]))
            else:
                values[name].append(max(sample.get(name, 0) for sample in samples))
    for name, per_node in sorted(values.items()):
        print(f"  {name}: median {statistics.median(per_node):.4g}, max {max(per_node):.4g}, sum {sum(per_node):.4g}")


def print_affected_volumes(results, volume_list, lost_nodes):
    """Compare the volumes that had a log member in lost_nodes with the others."""
    affected_names = {volume["name"] for volume in volume_list if set(volume["log_nodes"]) & set(lost_nodes)}
    for label, is_affected in (("affected", True), ("other", False)):
        commits = [volume["commit"] for result in results for volume in result["volumes"] if (volume["name"] in affected_names) == is_affected]
        busy_commits = [commit for commit in commits if commit["count"] >= MIN_BUSY_COMMIT_COUNT]
        if busy_commits:
            medians = (f"{statistics.median(commit[field] for commit in busy_commits) / 1000:.1f}" for field in ("p50_us", "p99_us", "p999_us"))
            print(f"  {len(commits)} {label} volumes: longest commit {max(commit['max_us'] for commit in commits) / 1000:.0f} ms; "
                  f"median p50, p99, p99.9 of {len(busy_commits)} busy ones (ms):", *medians)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="name of the run")
    parser.add_argument("output_directory", nargs="+", type=pathlib.Path)
    parser.add_argument("--lost-node", action="append", default=[], help="node that failed during the run")
    parser.add_argument("--volume-list", type=pathlib.Path, help="output of `varve volume list --json` before those failures")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    results = {}
    for directory in arguments.output_directory:
        try:
            results[directory] = json.loads(gzip.decompress((directory / f"{arguments.name}.json.gz").read_bytes()))
        except (OSError, ValueError) as error:
            print(f"no result in {directory}: {error}")
    if not results:
        sys.exit(1)
    print_bench_results(list(results.values()))
    if arguments.volume_list:
        print_affected_volumes(results.values(), json.loads(arguments.volume_list.read_text()), arguments.lost_node)
    first = next(iter(results.values()))
    start = datetime.datetime.fromisoformat(first["start_time"][:19] + "+00:00").timestamp()
    print_metrics(results, start, start + first["duration_seconds"])


if __name__ == "__main__":
    main()
