apiVersion: v2
name: tailwatch
description: A Tailwatch cluster, as `tailwatch init` has described it
version: 0.8.0
appVersion: 0.8.0
