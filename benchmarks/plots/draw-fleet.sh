#!/usr/bin/env bash
# Draws the plots of docs/fleet.md from the reports in benchmarks/reports. It needs matplotlib.
set -euo pipefail
cd "$(dirname "$0")/../reports"
images=../../docs/images

python3 ../plots/plot.py throughput --output $images/fleet-throughput.svg 60-memory-64.json 1000-writes-5000.json
python3 ../plots/plot.py timeline --output $images/fleet-60-faults.svg 60-faults.json \
  --event '15:power loss' --event '31:restart' --event '88:29/31' --event '110:heal'
python3 ../plots/plot.py timeline --output $images/fleet-1000-faults.svg 1000-faults.json \
  --event '10:300 killed' --event '22:restart'
