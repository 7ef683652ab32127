#!/usr/bin/env bash
# Runs one program on a cluster that lasts as long as a Slurm job. From the folder that holds ./idem:
#
#   sbatch --nodes 64 deploy/idem.sbatch catloss --input INPUT --out RESULTS
#
# The arguments are those of `idem submit`, and so is the exit code. That folder must be on a file system that all the
# job's machines share, and ./idem must have run there once, so that it is built.
#SBATCH --job-name=idem
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
set -eu

idem=${IDEM:-$PWD/idem}
port=${IDEM_PORT:-7700}
# Each machine's own disk: three copies on one shared file system would be one copy.
data=${IDEM_SCRATCH:-/tmp}/idem-$SLURM_JOB_ID
export IDEM_CLUSTER=$PWD/idem-cluster-$SLURM_JOB_ID

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
"$idem" cluster init "${hosts[@]/%/:$port}"

# Another user may have made a folder of that name first. The data is left behind, since it may be a result's only copy.
in_new_folder='umask 077 && mkdir -p "$(dirname "$1")" && mkdir "$1" && shift && exec "$@"'

# A step for each node, so that Slurm does not end them all when one machine fails.
steps=()
for host in "${hosts[@]}"; do
  srun --nodes=1 --ntasks=1 --nodelist="$host" --cpu-bind=none --output="$IDEM_CLUSTER/$host.log" \
    bash -c "$in_new_folder" bash "$data-$host" "$idem" node --address "$host:$port" --data "$data-$host" --found &
  steps+=($!)
done
trap 'kill "${steps[@]}" 2>/dev/null || true' EXIT

# A program is cut into shards for the cores that are there when it is submitted, so give the nodes time to join.
until "$idem" status 2>/dev/null | grep -q "^${#hosts[@]} of" || ((SECONDS > 120)); do
  sleep 1
done

"$idem" submit "$@"
