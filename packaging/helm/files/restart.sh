# Restarts each of $PODS that is out of date, one at a time, and only while all the others are ready.
#
# Each step goes by one reading of all the pods. A node may fail just after that, so a pod is evicted,
# and the API server refuses if the disruption budget does not allow it at that moment.
set -eu
patience_s=$(($(echo "$TIMEOUT" | sed 's/h/*3600+/; s/m/*60+/; s/s/+/')0))
field() { kubectl get "$1" --output="jsonpath={$2}"; }

nodes=statefulset/leaseflow-store
generation=$(field $nodes .metadata.generation)
kubectl wait --for="jsonpath={.status.observedGeneration}=$generation" --timeout="$TIMEOUT" $nodes
wanted=$(field $nodes .status.updateRevision)

# Sets these lists of pods: missing, old (out of date), down, and stuck (old, and its container is not running).
read_pods() {
  columns='{.metadata.name},{.metadata.labels.controller-revision-hash},{.metadata.deletionTimestamp}'
  columns=$columns',{.status.conditions[?(@.type=="Ready")].status},{.status.containerStatuses[*].state.waiting.reason}'
  reading=$(kubectl get pods --selector=app.kubernetes.io/name=leaseflow,app.kubernetes.io/component=store \
    --output="jsonpath={range .items[*]}$columns,{.metadata.uid}{'\n'}{end}") || return
  missing='' old='' down='' stuck=''
  for pod in $PODS; do
    case $(echo "$reading" | grep "^$pod," | cut -d, -f2-5) in
      "$wanted",,True,*) ;;
      "$wanted",,*) down="$down $pod" ;;
      '' | *,?*,*,*) missing="$missing $pod" down="$down $pod" ;;
      *,,True,*) old="$old $pod" ;;
      *,) old="$old $pod" down="$down $pod" ;;
      *) old="$old $pod" down="$down $pod" stuck="$stuck $pod" ;;
    esac
  done
}

evict() {
  uid=$(echo "$reading" | grep "^$1," | cut -d, -f6)
  printf '{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "%s"}, "deleteOptions": {"preconditions": {"uid": "%s"}}}' "$1" "$uid" |
    kubectl create --raw "/api/v1/namespaces/$NAMESPACE/pods/$1/eviction" --filename=- >/dev/null && echo "evicted $1"
}

# Fails if no pod may go just now. The lists are of several words.
# shellcheck disable=SC2086
restart_next() {
  if [ -n "$stuck" ] && [ "$stuck" = "$down" ]; then
    # These serve nothing, and if they are a majority none can become ready without the rest.
    kubectl delete pod --wait=false $stuck
    return
  fi
  for pod in $old; do
    if [ -z "$down" ] || [ "$down" = " $pod" ]; then
      evict "$pod"
      return
    fi
  done
  return 1
}

# An install waits for no node. After a restart, the pause begins once the new pod is there.
has_restarted='' owes_pause='' since=$(date +%s) down=$PODS
while :; do
  if read_pods; then
    if [ -n "$owes_pause" ] && [ -z "$missing" ]; then
      sleep "$PAUSE_SECONDS"
      owes_pause='' since=$(date +%s)
      continue
    elif [ -z "$old$missing" ] && { [ -z "$down" ] || [ -z "$has_restarted" ]; }; then
      exit 0
    elif [ -z "$owes_pause" ] && restart_next; then
      has_restarted=yes owes_pause=yes since=$(date +%s)
      continue
    fi
  fi
  if [ $(($(date +%s) - since)) -ge "$patience_s" ]; then
    echo "after $TIMEOUT no node can be restarted, as the budget does not allow it or these are not ready:${down:- none}" >&2
    exit 1
  fi
  sleep 1
done
