#!/usr/bin/env bash
# Draws the plots of docs/fleet.md from the reports in benchmarks/reports. It needs matplotlib.
set -euo pipefail
cd "$(dirname "$0")/../reports"
images=../../docs/images

python3 ../plots/plot.py throughput --output $images/fleet-throughput.svg \
  60-target.json 60-target-225k.json 60-reads-300k.json 400-target.json 1000-target.json
python3 ../plots/plot.py timeline --output $images/fleet-60-faults.svg 60-faults.json \
  --event '20:power loss' --event '38:restart' --event '105:29/31' --event '121:heal'
python3 ../plots/plot.py timeline --output $images/fleet-400-faults.svg 400-faults.json \
  --event '10:leader' --event '22:120 more' --event '40:restart' --event '86:199/201' --event '107:heal'
python3 ../plots/plot.py timeline --output $images/fleet-1000-faults.svg 1000-faults.json \
  --event '10:leader' --event '22:300 more' --event '40:restart' --event '107:499/501 spreads'
