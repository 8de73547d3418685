apiVersion: v2
name: epochstore
description: A distributed store of metrics, spans and logs that investigates incidents
version: 0.6.0
appVersion: 0.6.0
# From 1.35, a pod has the zone label of its machine.
kubeVersion: ">=1.35.0-0"
