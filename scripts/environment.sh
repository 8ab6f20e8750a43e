# Sourced by ./run from the repository root: creates the conda environment in .env if it is missing
# or environment.yml has changed, and activates it.

environment_directory=$PWD/.env

find_package_manager() {
  local downloaded=$PWD/.cache/micromamba platform=linux-64
  if type -P micromamba || type -P mamba || type -P conda; then return; fi
  if [[ ! -x $downloaded ]]; then
    [[ $(uname -m) == aarch64 ]] && platform=linux-aarch64
    mkdir -p .cache
    curl --fail --location --silent --show-error --output "$downloaded" \
      "https://github.com/mamba-org/micromamba-releases/releases/latest/download/micromamba-$platform" ||
      return
    chmod +x "$downloaded"
  fi
  echo "$downloaded"
}

create_environment() {
  local package_manager packages
  package_manager=$(find_package_manager)
  echo "Creating the environment in $environment_directory" >&2
  rm -rf "$environment_directory"
  # `env create` would add the user's channels, and conda 26.7 takes `nodefaults` for a channel.
  mapfile -t packages < <(sed -n '/^dependencies:/,$ s/^  - //p' environment.yml)
  "$package_manager" create --yes --quiet --prefix "$environment_directory" \
    --override-channels --channel conda-forge "${packages[@]}" >&2
  cp environment.yml "$environment_directory/environment.yml"
}

cmp --silent environment.yml "$environment_directory/environment.yml" || create_environment

export PATH=$environment_directory/bin:$PATH
export CMAKE_PREFIX_PATH=$environment_directory
export CC=gcc CXX=g++
export CCACHE_DIR=${CCACHE_DIR:-$PWD/.cache/ccache}
