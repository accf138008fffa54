#!/usr/bin/env bash
# Draws the plots of docs/fleet.md from the reports in benchmarks/reports. It needs matplotlib.
set -euo pipefail
cd "$(dirname "$0")/../reports"
images=../../docs/images

python3 ../plots/plot.py throughput --output $images/fleet-throughput.svg 60-writes-10000.json 1000-writes-2000.json
python3 ../plots/plot.py timeline --output $images/fleet-60-faults.svg 60-faults.json \
  --event '25:power loss' --event '41:restart' --event '112:29/31' --event '134:heal'
python3 ../plots/plot.py timeline --output $images/fleet-1000-faults.svg 1000-faults.json \
  --event '10:leader' --event '22:300 more' --event '34:restart' --event '152:499/501'
