# The Debian package, which scripts/release builds. It starts and restarts no replica: an operator does that, one at a time.
name: ledgerlog
version: ${VERSION}
arch: ${ARCH}
section: database
maintainer: ledgerlog maintainers
description: A replicated ledger whose replicas can be wiped and rebuilt without losing a write
license: Apache-2.0
depends:
  - passwd # useradd
  - procps # the unit reloads with /bin/kill
  - ca-certificates # for an archive in S3
contents:
  - { src: ledgerlog, dst: /usr/bin/ledgerlog }
  - { src: deploy/ledgerlog@.service, dst: /lib/systemd/system/ledgerlog@.service }
  - { src: deploy/ledgerlog-front@.service, dst: /lib/systemd/system/ledgerlog-front@.service }
  - { src: LICENSE, dst: /usr/share/doc/ledgerlog/copyright }
  - { src: CHANGELOG.md, dst: /usr/share/doc/ledgerlog/CHANGELOG.md }
  - { src: deploy/cluster.toml, dst: /usr/share/doc/ledgerlog/examples/cluster.toml }
  - { src: deploy/prometheus.yml, dst: /usr/share/doc/ledgerlog/examples/prometheus.yml }
  - { src: deploy/alerts.yml, dst: /usr/share/doc/ledgerlog/examples/alerts.yml }
  - { src: deploy/dashboard.json, dst: /usr/share/doc/ledgerlog/examples/dashboard.json }
scripts:
  postinstall: deploy/debian/postinst
  postremove: deploy/debian/postrm
