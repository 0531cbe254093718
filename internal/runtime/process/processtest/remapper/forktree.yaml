name: remapper
clone: true
runtime: process
build: cc -O1 -Wall -Werror -pthread -o server server.c
command: [./server]
port: 8080
ready: /
shared_generators: [server]
