# Restarts each of $PODS that is out of date, one at a time, and only while all of them are ready.
set -eu
# The list is of several words.
# shellcheck disable=SC2086
all_ready() { kubectl wait --for=condition=Ready --timeout="$TIMEOUT" pod $PODS; }
field() { kubectl get "$1" --output="jsonpath={$2}"; }

nodes=statefulset/leaseflow-store
generation=$(field $nodes .metadata.generation)
kubectl wait --for="jsonpath={.status.observedGeneration}=$generation" --timeout="$TIMEOUT" $nodes
wanted=$(field $nodes .status.updateRevision)

for pod in $PODS; do
  kubectl wait --for=create --timeout="$TIMEOUT" "pod/$pod"
  revision=$(field "pod/$pod" .metadata.labels.controller-revision-hash)
  if [ "$revision" != "$wanted" ]; then
    all_ready
    kubectl delete pod "$pod"
    sleep "$PAUSE_SECONDS"
    kubectl wait --for=create --timeout="$TIMEOUT" "pod/$pod"
    all_ready
  fi
done
