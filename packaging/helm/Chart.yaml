apiVersion: v2
name: leaseflow
description: A secured Leaseflow cluster. Read docs/operations/containers.md first.
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.28.0-0"
