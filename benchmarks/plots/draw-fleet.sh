#!/usr/bin/env bash
# Draws the plots of docs/fleet.md from the reports in benchmarks/reports. It needs matplotlib.
set -euo pipefail
cd "$(dirname "$0")/../reports"
images=../../docs/images

python3 ../plots/plot.py throughput --output $images/fleet-throughput.svg \
  60-half-writes.json 60-reads-300k.json 1000-reads.json
python3 ../plots/plot.py timeline --output $images/fleet-60-faults.svg 60-faults.json \
  --event '16:power loss' --event '31:restart' --event '86:29/31 partition' --event '98:heal'
python3 ../plots/plot.py timeline --output $images/fleet-1000-faults.svg 1000-faults.json \
  --event '17:leader' --event '30:299 more' --event '50:restart' --event '98:499/501' --event '118:heal'
