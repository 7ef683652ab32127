#!/usr/bin/env bash
# Runs one program on a cluster that lasts as long as a Slurm job. From the folder that holds ./idem:
#
#   sbatch --nodes 64 deploy/idem.sbatch catloss --input INPUT --out RESULTS
#
# The arguments are those of `idem submit`, and so is the exit code. That folder must be on a file system that all the
# job's machines share, and ./idem must have run there once, so that it is built.
#
# A job that Slurm requeues carries on from its checkpoint if it gets the same machines, and they still have their data.
# Otherwise it starts again.
#SBATCH --job-name=idem
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
set -eu

idem=${IDEM:-$PWD/idem}
port=${IDEM_PORT:-7700}
patience=${IDEM_PATIENCE:-120}
job_folder=$PWD/idem-cluster-$SLURM_JOB_ID
# While a run may be under way, this names its cluster's suffix and machines.
note=$job_folder/under-way

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")

# The key makes a second `submit` follow the first one's run.
out='' key=(--key "slurm-$SLURM_JOB_ID") previous=''
for word; do
  case $previous=$word in
    --out=*) out=$word ;;
    *=--out=*) out=${word#--out=} ;;
    *=--key | *=--key=*) key=() ;;
  esac
  previous=$word
done

# Another user may have made a folder of that name first. The data is left behind, since it may be a result's only copy.
# shellcheck disable=SC2016
in_own_folder='umask 077 && mkdir -p "$1" && [ ! -L "$1" ] && [ -O "$1" ] && shift && exec "$@"'

# A step for each node, so that Slurm does not end them all when one machine fails.
steps=()
start_nodes() {
  for host in "${hosts[@]}"; do
    # Each machine's own disk: three copies on one shared file system would be one copy.
    local data=${IDEM_SCRATCH:-/tmp}/idem-$SLURM_JOB_ID$suffix-$host
    srun --nodes=1 --ntasks=1 --nodelist="$host" --cpu-bind=none --open-mode=append --output="$IDEM_CLUSTER/$host.log" \
      bash -c "$in_own_folder" bash "$data" "$idem" node --address "$host:$port" --data "$data" "$@" &
    steps+=($!)
  done
}

stop_nodes() {
  kill ${steps[@]+"${steps[@]}"} 2>/dev/null || true
}
trap stop_nodes EXIT

# A program is cut into shards for the cores that are there when it is submitted, so give the nodes time to join.
await_nodes() {
  local end=$((SECONDS + patience))
  until "$idem" status 2>/dev/null | grep -q "^${#hosts[@]} of" || ((SECONDS > end)); do
    sleep 1
  done
}

resume() {
  [ -f "$note" ] && [ "$(tail -n +2 "$note")" = "${hosts[*]}" ] || return 1
  suffix=$(head -n 1 "$note")
  export IDEM_CLUSTER=$job_folder$suffix
  start_nodes
  await_nodes
  "$idem" status >/dev/null 2>&1 && return
  stop_nodes
  wait
  steps=()
  return 1
}

start_afresh() {
  local attempt=0
  suffix=''
  while [ -e "$job_folder$suffix" ]; do
    suffix=.$((++attempt))
  done
  # Only a cluster that has the run can confirm the results that were fetched before.
  if [ -f "$note" ] && [ -n "$out" ] && [ -d "$out" ] && [ -n "$(ls -A "$out")" ]; then
    local aside=${out%/}.before-$SLURM_JOB_ID$suffix
    echo "the job starts again; the results that it had fetched are now in $aside" >&2
    mv -T -- "$out" "$aside"
  fi
  export IDEM_CLUSTER=$job_folder$suffix
  "$idem" cluster init "${hosts[@]/%/:$port}"
  start_nodes --found
  await_nodes
  printf '%s\n%s\n' "$suffix" "${hosts[*]}" >"$note"
}

resume || start_afresh

code=0
"$idem" submit ${key[@]+"${key[@]}"} "$@" || code=$?
# If the run has failed, the next attempt is to repeat it, and not to report it again.
if ((code == 1)); then
  echo failed >"$note"
elif ((code < 128)); then
  rm -f "$note"
fi
exit "$code"
