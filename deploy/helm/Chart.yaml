apiVersion: v2
name: idem
description: An Idem cluster, of servers that keep the results and workers that may come and go.
type: application
version: 0.3.0
appVersion: "0.3.0"
kubeVersion: ">=1.27.0-0"
