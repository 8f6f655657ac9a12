apiVersion: v2
name: varve
description: Distributed block storage that can be restored to any instant
type: application
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.34.0-0"
