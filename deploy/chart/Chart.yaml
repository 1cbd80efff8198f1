apiVersion: v2
name: tailwatch
description: A Tailwatch cluster, as `tailwatch init` has described it
version: 0.7.0
appVersion: 0.7.0
