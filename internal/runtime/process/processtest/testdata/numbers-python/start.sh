PYTHONPATH=/app/site gunicorn --preload --workers 2 --bind 127.0.0.1:8080 server:app
