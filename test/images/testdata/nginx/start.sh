#!/bin/sh
set -e
ln -sf /dev/stdout /var/log/nginx/access.log
ln -sf /dev/stderr /var/log/nginx/error.log
/usr/sbin/php-fpm* --fpm-config /site/fpm.conf --daemonize
exec nginx -c /site/nginx.conf
