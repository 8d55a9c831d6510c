apiVersion: v2
name: shardproof
description: One SNARK proof across many untrusted machines, with evidence against any that cheats
version: 0.1.0
appVersion: 0.1.0
