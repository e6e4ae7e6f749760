"""database.py and tenants.py come from the manual. With FILE, the project runs on that local file."""

import os

from database import DATABASES, TENANT_DATABASE  # noqa: F401

DATABASES["default"]["NAME"] = os.environ.get("FILE", DATABASES["default"]["NAME"])
SECRET_KEY = "test"
ALLOWED_HOSTS = [".example.com"]
TIME_ZONE = "Europe/Berlin"
ROOT_URLCONF = "urls"
STATIC_URL = "/static/"
INSTALLED_APPS = [f"django.contrib.{app}" for app in ("admin", "auth", "contenttypes", "sessions", "messages")] + ["books"]
MIDDLEWARE = [
    "tenants.middleware",
    "django.contrib.sessions.middleware.SessionMiddleware",
    "django.contrib.auth.middleware.AuthenticationMiddleware",
    "django.contrib.messages.middleware.MessageMiddleware",
]
processors = [
    "django.template.context_processors.request",
    "django.contrib.auth.context_processors.auth",
    "django.contrib.messages.context_processors.messages",
]
TEMPLATES = [
    {"BACKEND": "django.template.backends.django.DjangoTemplates", "APP_DIRS": True, "OPTIONS": {"context_processors": processors}}
]
PASSWORD_HASHERS = ["django.contrib.auth.hashers.MD5PasswordHasher"]
LOGGING = {"version": 1, "loggers": {"django.request": {"level": "CRITICAL"}}}
